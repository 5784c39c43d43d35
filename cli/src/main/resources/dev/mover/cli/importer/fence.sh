# Installed by 'mover repo import --finalize'. A hook runs: sh fence HOOK_NAME HOOK_ARGUMENT...
# Refuses writes while this directory has the file moved, or an unexpired block.ID.DEADLINE.
[ "$1" = pre-receive ] || [ "$2" = prepared ] || exit 0
fence_directory=${0%/*}
if [ -n "$MOVER_FENCE_PROBE" ]; then
  echo "fenced $MOVER_FENCE_PROBE" >&2
  exit 1
fi
for block_file in "$fence_directory"/block.*; do
  [ -e "$block_file" ] || continue
  # The importer commits by renaming block_file, which fails once it is unlinked.
  if ! { [ "$(date +%s)" -ge "${block_file##*.}" ] && rm -f -- "$block_file"; }; then
    echo "This repository is being moved and is briefly read-only. Retry the push." >&2
    exit 1
  fi
done
# This test must follow the loop, or a concurrent rename would be missed by both.
if [ -e "$fence_directory/moved" ]; then
  read -r url <"$fence_directory/moved"
  printf 'This repository has moved to %s\nRun: git remote set-url origin %s\n' "$url" "$url" >&2
  exit 1
fi
