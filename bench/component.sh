#!/usr/bin/env bash
# Builds and runs the benchmark of one module, without the rest of a cluster.
# See docs/benchmark.md.
set -euo pipefail
export LC_ALL=C.UTF-8

exit_with_usage() {
  echo "usage: component.sh directory NEW_DIRECTORY RESOURCE_COUNT" >&2
  echo "       component.sh replication NEW_DIRECTORY {load|stall|failover|catch-up|idle|latency}..." >&2
  exit 2
}

(($# >= 3)) || exit_with_usage
module="$1"
case "$module" in
  directory) main_class=dev.mover.directory.DirectoryBenchmark ;;
  replication) main_class=dev.mover.replication.LogBenchmark ;;
  *) exit_with_usage ;;
esac

PROJECT_DIRECTORY="$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
source "$PROJECT_DIRECTORY/bin/toolchain.sh"
require_jdk
require_maven

(cd "$PROJECT_DIRECTORY" &&
  mvn --batch-mode --quiet --projects "$module" --also-make test-compile \
    org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath \
    -Dmdep.outputFile=target/test-classpath >&2)

target_directory="$PROJECT_DIRECTORY/$module/target"
exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -cp "$target_directory/test-classes:$target_directory/classes:$(<"$target_directory/test-classpath")" \
  "$main_class" "${@:2}"
