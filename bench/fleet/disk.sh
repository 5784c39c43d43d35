# shellcheck shell=bash disable=SC2154
# A machine's data directory, and its loop device if it has one, for machine.sh.

# A limit outlasts a killed run, so these devices are far from those that losetup --find returns.
FIRST_LOOP_NUMBER=200
THROTTLE_PREFIX="${MOVER_BLKIO_DIRECTORY:-/sys/fs/cgroup/blkio}/blkio.throttle"
# Half of the default storage.reservedSpace.
FULL_DISK_FREE_BYTES=$((512 << 20))
IDLE_TIMEOUT_SECONDS=120
IDLE_READ_COUNT=50
loop_devices=()
loop_descriptors=()

throttles_disk() {
  [[ "$role" == source && -n "$disk_rate_limit$disk_iops_limit" ]] && ! "$has_external_limits"
}

has_device() {
  case "$role" in
    source) "$is_shared_host" || "$fills_source" || throttles_disk ;;
    destination | directory) "$is_shared_host" ;;
    *) false ;;
  esac
}

# Prints the name of the file with the counters of the data's disk, which may not exist.
find_disk_statistics() {
  if has_device || ! "$is_shared_host"; then echo "/sys/dev/block/$(stat --format=%Hd:%Ld "$data_directory")/stat"; fi
}

# Limits the reads, and separately the writes, of device $1 to $2 bytes and $3 operations a second. 0 removes a limit.
set_throttle() {
  local number direction
  number="$(<"/sys/block/${1#/dev/}/dev")"
  for direction in read write; do
    echo "$number $2" >"$THROTTLE_PREFIX.${direction}_bps_device"
    echo "$number $3" >"$THROTTLE_PREFIX.${direction}_iops_device"
  done
}

# Appends a new loop device for the file or device $1 to loop_devices.
attach_loop_device() {
  local number
  for ((number = FIRST_LOOP_NUMBER; number < 2 * FIRST_LOOP_NUMBER; number++)); do
    if losetup --direct-io=on "/dev/loop$number" "$1" 2>/dev/null; then
      # A device that is detached while it is open disappears with its last user, however the run ends.
      exec {loop_descriptor}<"/dev/loop$number"
      losetup --detach "/dev/loop$number"
      loop_devices+=("/dev/loop$number") loop_descriptors+=("$loop_descriptor")
      [[ ! -e "$THROTTLE_PREFIX.read_bps_device" ]] || set_throttle "/dev/loop$number" 0 0
      return 0
    fi
  done
  fail "cannot attach a loop device to $1"
}

mount_device() {
  # Discards keep the image small. A source's would count against its limit.
  mount --options "noinit_itable,$([[ "$role" == source ]] && echo nodiscard || echo discard)" "${loop_devices[-1]}" "$disk_directory"
}

create_data_directory() {
  mkdir -p "$disk_directory"
  if has_device; then
    truncate --size="$(df --block-size=1M --output=size "$work_directory" | tail -n 1 | tr -d ' ')M" "$work_directory/disk.img"
    attach_loop_device "$work_directory/disk.img"
    # The limit applies to a second, lower device, which gets the requests after they were merged, as a disk does.
    ! throttles_disk || attach_loop_device "${loop_devices[0]}"
    mkfs.ext4 -q -m 0 -E lazy_itable_init=1,lazy_journal_init=1,nodiscard "${loop_devices[-1]}"
    mount_device
  fi
  mkdir "$data_directory"
}

remove_data_directory() {
  if ((${#loop_devices[@]} > 0)); then
    unthrottle_disk "$work_directory"
    umount --lazy "$disk_directory"
    for loop_descriptor in "${loop_descriptors[@]}"; do exec {loop_descriptor}<&-; done
    loop_devices=() loop_descriptors=()
  fi
  rm -rf "$disk_directory" "$work_directory/disk.img"
}

# Evicts the data and metadata of a stopped member. Only a machine that has its host to itself drops all caches.
evict_caches() {
  if has_device; then
    umount "$disk_directory"
    blockdev --flushbufs "${loop_devices[@]}"
    mount_device
  else
    sync
    echo 3 >/proc/sys/vm/drop_caches
  fi
}

# Returns when the member has read almost nothing for a second, so that its start has no part in the run.
await_idle_disk() {
  local deadline=$((SECONDS + IDLE_TIMEOUT_SECONDS)) file read_count previous_count
  file="$(find_disk_statistics)"
  [[ -e "$file" ]] || return 0
  read -r read_count _ <"$file"
  while ((SECONDS < deadline)); do
    previous_count=$read_count
    sleep 1
    read -r read_count _ <"$file"
    ((read_count - previous_count > IDLE_READ_COUNT)) || return 0
  done
}

# Evicts what a running member has read since evict_caches. A mounted device keeps its inodes and file contents.
evict_metadata() {
  if has_device; then
    mount --options remount "$disk_directory"
    blockdev --flushbufs "${loop_devices[@]}"
  else
    evict_caches
  fi
}

throttle_disk() {
  throttles_disk || return 0
  [[ -e "$THROTTLE_PREFIX.read_bps_device" ]] || fail "--disk-rate and --disk-iops need the blkio controller of cgroup v1, or --external-limits"
  echo "${loop_devices[0]}" >"$work_directory/throttled-device"
  set_throttle "${loop_devices[0]}" $((${disk_rate_limit:-0} << 20)) "${disk_iops_limit:-0}"
}

# $1 is a machine's work directory.
unthrottle_disk() {
  local record_file="$1/throttled-device"
  [[ -e "$record_file" ]] || return 0
  set_throttle "$(<"$record_file")" 0 0
  rm "$record_file"
}

fill_disk() {
  fallocate --length $(($(df --block-size=1 --output=avail "$disk_directory" | tail -n 1) - FULL_DISK_FREE_BYTES)) "$disk_directory/filler"
}
