# shellcheck shell=bash
# Builds the project for bin/mover, which sets PROJECT_DIRECTORY.
#
# Each state of the sources gets its own immutable directory under target/builds, so a rebuild never
# changes a jar that a running node has open. Maven works on a copy of the sources in target/staging,
# so it does not interfere with a concurrent bin/test or an IDE.

# Runs find with the action "$@" on the build's inputs, relative to the working directory.
find_sources() {
  find pom.xml .mvn ./*/pom.xml ./*/src/main bench/workloads bench/peers bin -type f "$@"
}

# Prints the NUL-separated paths of the build's inputs.
list_sources() {
  find_sources -print0 | sort -z
}

# Prints a hash of the inputs' content. As in git's index, it is reused while their metadata is unchanged.
compute_fingerprint() (
  cd "$PROJECT_DIRECTORY" || exit 1
  local key cached_key="" fingerprint="" cache_file=target/fingerprint
  key="$({ echo "$(<"$JAVA_HOME/release")" && find_sources -printf '%p %i %s %C@\0'; } | sha1sum)"
  key="${key%% *}"
  [[ -r "$cache_file" ]] && { read -r fingerprint cached_key <"$cache_file" || true; }
  if [[ "$key" != "$cached_key" ]]; then
    local recent_file
    # A file that changed within the resolution of its timestamp could change again undetected.
    recent_file="$(find_sources -cmin -0.05 -print -quit)"
    fingerprint="$(list_sources | xargs -0 sha1sum "$JAVA_HOME/release" | sha1sum | cut -c 1-16)"
    [[ -n "$recent_file" ]] || echo "$fingerprint $key" 2>/dev/null >"$cache_file" || true
  fi
  echo "$fingerprint"
)

stage_sources() {
  local staging_directory="$1"
  # Maven keeps the outputs of deleted resources and schemas, so a deletion forces a full build.
  if [[ -f "$staging_directory/sources" ]] &&
    (($(list_sources | comm -z -13 - "$staging_directory/sources" | wc -c) > 0)); then
    rm -rf "$staging_directory"
  fi
  mkdir -p "$staging_directory"
  list_sources >"$staging_directory/sources"
  # Only changed files are copied, and get a new modification time: Maven rebuilds their modules.
  local file
  while IFS= read -r -d '' file; do
    cmp -s "$file" "$staging_directory/$file" && continue
    cp -f --parents "$file" "$staging_directory"
    # Maven also keeps the classes of messages that a schema no longer has.
    [[ "$file" != *.proto ]] || rm -rf "$staging_directory/${file%%/src/*}/target"
  done <"$staging_directory/sources"
}

compile_jars() {
  local staging_directory="$1" output_directory="$2" jars
  rm -f "$staging_directory"/bench/target/mover-bench-*.jar # It may be of an earlier version.
  (cd "$staging_directory" &&
    MAVEN_OPTS="${MAVEN_OPTS:-} -Djansi.noreset=true" \
      mvn --batch-mode --quiet --threads 1C -Dmaven.test.skip=true \
      --projects bench --also-make package \
      org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath \
      -DincludeScope=runtime -Dmdep.outputFile=target/classpath) || {
    echo "mover: the build failed; Maven's output is above" >&2
    exit 1
  }
  IFS=: read -r -a jars <<<"$(<"$staging_directory/bench/target/classpath")"
  mkdir -p "$output_directory/lib" "$output_directory/native"
  cp "${jars[@]}" "$staging_directory"/bench/target/mover-bench-*.jar "$output_directory/lib"
  cp "$staging_directory/cli/src/main/resources/dev/mover/cli/cluster/compiler.options" "$output_directory/lib"
  "$JAVA_HOME/bin/java" -cp "$(<"$staging_directory/bench/target/classpath")" dev.mover.cli.JarPreparer \
    "$output_directory"/lib/{org.eclipse.jgit,bc*-jdk18on,picocli}-*.jar
  # RocksDB and Netty would otherwise extract a private copy of a native library for every process.
  (cd "$output_directory/native" &&
    for jar in ../lib/netty-tcnative-boringssl-static-*.jar; do
      "$JAVA_HOME/bin/jar" --extract --file "$jar" META-INF/native || exit 1
    done && mv META-INF/native/* . && rm -r META-INF)
  (cd "$output_directory/native" &&
    "$JAVA_HOME/bin/jar" --extract --file ../lib/rocksdbjni-*.jar \
      librocksdbjni-linux64.so "librocksdbjni-linux-$(uname -m).so")
}

# Deletes all builds except the two newest and those named by a running process's arguments.
delete_unused_builds() {
  local builds_directory="$1" fingerprint
  # shellcheck disable=SC2012 # The names are hexadecimal.
  ls -t "$builds_directory" | tail -n +3 | while read -r fingerprint; do
    if ! grep -qsF -f - /proc/[0-9]*/cmdline <<<"$builds_directory/$fingerprint"; then
      rm -f "$builds_directory/$fingerprint/complete"
      rm -rf "${builds_directory:?}/$fingerprint"
    fi
  done
}

build_project() (
  local build_directory="$1"
  require_maven
  cd "$PROJECT_DIRECTORY" || exit 1
  mkdir -p target/builds
  exec 9>target/build.lock
  flock 9
  [[ -e "$build_directory/complete" ]] && return 0
  echo "mover: building, because the sources have changed or were never built" >&2
  rm -rf "$build_directory"
  stage_sources target/staging
  compile_jars target/staging "$build_directory"
  basename "$build_directory" | cut -c 1-8 >"$build_directory/lib/fingerprint"
  sync "$build_directory"/* "$build_directory"/*/*
  touch "$build_directory/complete"
  delete_unused_builds "${build_directory%/*}"
)
