#!/usr/bin/env bash
# Starts the nodes of one host in the background, without systemd. CONFIG_DIRECTORY is the host's
# directory in the output of cluster configure. Needs mover in PATH.
set -euo pipefail

log_directory="${2:?usage: start-nodes.sh CONFIG_DIRECTORY LOG_DIRECTORY}"

export MOVER_STARTUP_CACHE=off
ulimit -n "$(ulimit -Hn)"

for config_file in "$1"/*.json; do
  nohup mover node run --config "$config_file" >>"$log_directory/$(basename "$config_file" .json).log" 2>&1 &
done
