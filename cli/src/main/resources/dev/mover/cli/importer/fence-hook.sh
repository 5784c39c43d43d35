#!/bin/sh
# Installed by 'mover repo import --finalize'.
# Refuses writes to a repository that has mover-import/moved or an unexpired
# mover-import/block.ID.DEADLINE. Otherwise runs the hook that it replaced, if any.
hook_name=${0##*/}
if [ "$hook_name" = pre-receive ] || [ "$1" = prepared ]; then
  git_directory=$(git rev-parse --git-common-dir 2>/dev/null) || git_directory=${GIT_DIR:-.}
  fence_directory=$git_directory/mover-import
  if [ -n "$MOVER_FENCE_PROBE" ]; then
    [ -d "$fence_directory" ] && echo "fenced $MOVER_FENCE_PROBE" >&2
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
fi
[ -z "$MOVER_FENCE_PROBE" ] || exit 0
# $0 may be a symbolic link to this file, with another name or in another directory.
fence_hook=$0
[ ! -L "$0" ] || fence_hook=$(readlink -f -- "$0") || exit 1
hook_directory=${fence_hook%/*}
[ -d "$hook_directory/mover-original" ] || exit 0
originals=$(CDPATH='' cd -P -- "$hook_directory/mover-original" && pwd) || exit 1
original_hook=$originals/$hook_name
if [ "$hook_name" != "${fence_hook##*/}" ] && ! [ "$original_hook" -ef "$originals/${fence_hook##*/}" ]; then
  original_hook=$originals/${fence_hook##*/}
fi
[ -x "$original_hook" ] || exit 0
# The original may use a sibling that was added after the installation.
for sibling in "$hook_directory"/*; do
  case ${sibling##*/} in
    mover-original | pre-receive | reference-transaction) ;;
    *) [ -e "$originals/${sibling##*/}" ] || ln -sT -- "$(readlink -f -- "$sibling")" "$originals/${sibling##*/}" 2>/dev/null ;;
  esac
done
exec "$original_hook" "$@"
