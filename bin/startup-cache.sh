# shellcheck shell=bash
# Creates the JVM's ahead-of-time caches for bin/mover, which sets JVM_OPTIONS, CLASSPATH and build_directory.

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

# Trains $1-server.aot on a drain under traffic, and lists the classes that it initializes in $1-server.classes.
# One JVM runs all nodes, so the nodes' threshold would mark too many methods for the optimizing compiler.
create_server_cache() {
  local prefix="$1-server"
  (set -o noclobber && : >"$prefix.log") 2>/dev/null || return 0
  echo "mover: training the start-up cache of nodes (once, about a minute)" >&2
  local java=("$JAVA_HOME/bin/java" "${JVM_OPTIONS[@]}" -Xmx2g "@$build_directory/lib/compiler.options")
  mkdir "$prefix.training"
  if timeout 600 \
    "${java[@]}" -XX:-AOTAdapterCaching -XX:Tier4InvocationThreshold=5000 \
    -XX:AOTCacheOutput="$prefix.tmp" "-Xlog:class+init=info:file=$prefix.training/classes-%p::filesize=0" \
    "dev.mover.cli.StartupTraining\$Server" "$prefix.training/cluster" "${java[@]}" dev.mover.cli.Main >"$prefix.log" 2>&1 &&
    grep --files-with-matches "Initializing 'dev/mover/storage/" "$prefix.training"/classes-* | xargs --delimiter='\n' \
      sed --quiet --regexp-extended "s|/|.|g; s/.*Initializing '([^'+]+)'.*/\1/p" >"$prefix.classes" && sync "$prefix".{tmp,classes}; then
    mv "$prefix.tmp" "$prefix.aot"
  else
    echo "mover: continuing without that cache; see $prefix.log" >&2
  fi
  rm -rf "$prefix.training" "$prefix.tmp"
}
