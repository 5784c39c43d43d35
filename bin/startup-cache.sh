# shellcheck shell=bash
# Creates the JVM's ahead-of-time caches for bin/mover, which sets JVM_OPTIONS and CLASSPATH.

# Records the classes of nodes in $1-node.aot, and those of short commands in $1-client.aot. Without
# the caches they only start more slowly, so there is one attempt, and other commands do not wait for it.
create_startup_caches() {
  local prefix="$1"
  (set -o noclobber && : >"$prefix.log") 2>/dev/null || return 0
  echo "mover: creating the start-up cache (once)" >&2
  # Cached adapters are machine code for this processor, and a build may be copied to another host.
  local java=("$JAVA_HOME/bin/java" "${JVM_OPTIONS[@]}" -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching)
  if timeout 180 \
    "${java[@]}" -XX:AOTCacheOutput="$prefix-node.tmp" dev.mover.cli.StartupTraining "$prefix.training" \
    "${java[@]}" -XX:AOTCacheOutput="$prefix-client.tmp" "dev.mover.cli.StartupTraining\$Client" "$prefix.training" \
    >"$prefix.log" 2>&1 && sync "$prefix"-{node,client}.tmp; then
    mv "$prefix-client.tmp" "$prefix-client.aot"
    mv "$prefix-node.tmp" "$prefix-node.aot"
  else
    echo "mover: continuing without a start-up cache; see $prefix.log" >&2
  fi
  rm -rf "$prefix.training" "$prefix"-{node,client}.tmp
}
