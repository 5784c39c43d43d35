#!/usr/bin/env bash
# Copies the build that LAUNCHER runs to NEW_DIRECTORY, which then needs neither Maven nor the sources,
# and is unaffected by later edits. Its launcher is NEW_DIRECTORY/bin/mover.
set -euo pipefail

output_directory="${2:?usage: copy-build.sh LAUNCHER NEW_DIRECTORY}"
launcher="$(readlink -f "$1")"
PROJECT_DIRECTORY="${launcher%/bin/*}"

MOVER_STARTUP_CACHE=off "$launcher" --version >/dev/null
build_directory="$PROJECT_DIRECTORY"
if [[ -e "$PROJECT_DIRECTORY/pom.xml" ]]; then
  read -r fingerprint < <(
    # shellcheck source=/dev/null
    source "$PROJECT_DIRECTORY/bin/toolchain.sh" && source "$PROJECT_DIRECTORY/bin/build.sh"
    require_jdk && LC_ALL=C.UTF-8 compute_fingerprint
  )
  build_directory="$PROJECT_DIRECTORY/target/builds/$fingerprint"
fi
mkdir "$output_directory"
cp --recursive "$PROJECT_DIRECTORY/bin" "$build_directory"/{lib,native} "$output_directory"
