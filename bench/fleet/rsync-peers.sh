# shellcheck shell=bash disable=SC2154,SC2034
# The rsync peers, for machine.sh. They copy the source's replica directories from its stopped members. The copies
# are divided into one share per destination host, which goes to that host and the next two, as a namespace does.

PEER_BATCH_BYTES=$((64 << 20))
PEER_WORKER_COUNT=6
# rsync reads holes as zeros; LZ4 keeps them off the link.
PEER_RSYNC_OPTIONS="--archive --whole-file --sparse --fsync --compress --compress-choice=lz4"

# Prints one line per batch, largest first: the index of its share, then the names of its copies.
assign_batches() {
  (cd "$data_directory"/*/copies && du --summarize --block-size=1 -- *) | sort -rn |
    awk -v share_count="${#destinations[@]}" -v batch_bytes="$PEER_BATCH_BYTES" '
      function print_batch(  share, candidate) {
        share = 0
        for (candidate = 1; candidate < share_count; candidate++) if (total[candidate] < total[share]) share = candidate
        total[share] += size
        print share names
        size = 0
        names = ""
      }
      { size += $1; names = names " " $2; if (size >= batch_bytes) print_batch() }
      END { if (names != "") print_batch() }'
}

# Pulls the batches of share $1 from source member $2, from 0, and pushes each to the hosts in the other arguments.
copy_share() {
  local target_urls=() target
  for target in "${@:3}"; do target_urls+=("$(format_url "$target")/peer/"); done
  # shellcheck disable=SC2016 # The child shell expands the variables.
  sed -n "s/^$1 //p" "$work_directory/batches" |
    OPTIONS="$PEER_RSYNC_OPTIONS" SOURCE_URL="$(format_url "${sources[$2]}" data)/ns-1-$(($2 + 1))/copies/" \
      TARGET_URLS="${target_urls[*]}" xargs --no-run-if-empty --max-procs="$PEER_WORKER_COUNT" --max-lines=1 bash -ec '
        rsync $OPTIONS "${@/#/$SOURCE_URL}" .
        process_ids=()
        for url in $TARGET_URLS; do
          rsync $OPTIONS "$@" "$url" &
          process_ids+=($!)
        done
        for process_id in "${process_ids[@]}"; do wait "$process_id"; done' copy-batch
}

# Each source member sends everything, to one member of each destination.
run_member_to_member() {
  local member process_ids=() count=${#destinations[@]}
  for member in 0 1 2; do
    copy_share $((($1 - member + count) % count)) "$member" &
    process_ids+=($!)
  done
  for member in 0 1 2; do wait "${process_ids[member]}"; done
}

# Each byte leaves the source once, from all members in parallel, and its receiver forwards it.
run_relayed() {
  local count=${#destinations[@]}
  copy_share "$1" $(($1 % 3)) "${destinations[($1 + 1) % count]}" "${destinations[($1 + 2) % count]}"
}

# Measures the peer named $1, whose function $2 takes the index of this destination host.
measure_peer() {
  print_step "Measuring $1"
  [[ "$role" != source ]] || evict_caches
  mkdir "$exchange_directory/peer"
  await_hosts "$1-prepared"
  if [[ "$role" == destination ]]; then
    rsync "$(format_url "${sources[0]}")/batches" "$work_directory/batches"
    local start_micros="${EPOCHREALTIME//[!0-9]/}"
    (cd "$exchange_directory/peer" && "$2" "$(find_index "$host" "${destinations[@]}")")
    echo "{\"peer\": \"$1\", \"elapsedMillis\": $(((${EPOCHREALTIME//[!0-9]/} - start_micros) / 1000))}" \
      >"$run_directory/peer-$1-$host.json"
  fi
  await_hosts "$1-finished" 1
  rm -rf "$exchange_directory/peer"
}

run_peers() {
  [[ "$host" != "${sources[0]}" ]] || assign_batches >"$exchange_directory/batches"
  throttle_disk
  measure_peer rsync-direct run_member_to_member
  measure_peer rsync-relayed run_relayed
  unthrottle_disk "$work_directory"
  runs_peers=false
}
