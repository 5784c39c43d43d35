#!/usr/bin/env bash
# Prints a topology with one namespace per storage host, whose members are on that host and the next two.
# Each argument is a comma-separated list of hosts. Every three SOURCE_HOSTS hold an additional
# namespace, from ns-1. Each directory host also runs a coordinator. Needs jq in PATH.
set -euo pipefail

: "${3:?usage: create-topology.sh DIRECTORY_HOSTS GATEWAY_HOSTS STORAGE_HOSTS [SOURCE_HOSTS]}"

jq --null-input '
  def enumerate_hosts: to_entries[] | {number: (.key + 1), host: .value};
  def create_namespace($number): enumerate_hosts
    | {id: "ns-\($number)-\(.number)", role: "storage", namespace: "ns-\($number)", host, port: (7100 + .number)};

  ($ARGS.positional | map(split(","))) as [$directory, $gateways, $storage, $source]
  | {
      formatVersion: 1,
      settings: {"sweep.oldCopyRetention": "0s"},
      nodes: [
        ($directory | enumerate_hosts
          | {id: "directory-\(.number)", role: "directory", host, port: 7001},
            {id: "coordinator-\(.number)", role: "coordinator", host, port: 7002}),
        ($gateways | enumerate_hosts | {id: "gateway-\(.number)", role: "gateway", host, port: 8443, nbdPort: 10809}),
        ([($source // [] | range(0; length; 3) as $index | .[$index:$index + 3]),
          (range($storage | length) as $index | ($storage + $storage)[$index:$index + 3])]
          | to_entries[] | (.key + 1) as $number | .value | create_namespace($number))
      ]
    }' --args "$@"
