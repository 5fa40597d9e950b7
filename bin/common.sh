# shellcheck shell=bash
# Shared by the scripts in this directory. Sourcing it sets KEELFS_HOME, and sets JAVA_HOME to a JDK 25 or later.

KEELFS_HOME=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
REQUIRED_JAVA_VERSION=25

exit_with_error() {
  echo "keelfs: $*" >&2
  exit 1
}

# Succeeds if the Java installation in $1 is recent enough. It reads the release file, because starting a JVM is slow.
is_supported_java() {
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
    ((BASH_REMATCH[1] >= REQUIRED_JAVA_VERSION))
}

find_java_home() {
  local candidate path_java
  path_java=$(readlink -f "$(command -v java)" || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_supported_java "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  exit_with_error "no JDK $REQUIRED_JAVA_VERSION or later was found in JAVA_HOME, PATH or /usr/lib/jvm." \
    "Install one (for example from https://adoptium.net) and set JAVA_HOME to it."
}

JAVA_HOME=$(find_java_home) || exit
export JAVA_HOME

# The protobuf plugin keeps the source file of a renamed or removed message, which then fails to compile.
remove_stale_generated_sources() {
  local proto_file target
  for proto_file in "$KEELFS_HOME"/keelfs-*/src/main/proto/*.proto; do
    target=${proto_file%/src/main/proto/*}/target
    if [[ -d $target/generated-sources/protobuf && $proto_file -nt $target/generated-sources/protobuf ]]; then
      rm -rf "$target/generated-sources/protobuf" "$target/protobuf-maven-plugin"
    fi
  done
}

run_maven() {
  command -v mvn >/dev/null || exit_with_error "building needs Apache Maven 3.8 or later, and mvn is not on PATH"
  remove_stale_generated_sources
  (cd "$KEELFS_HOME" && mvn --batch-mode "$@")
}

# Succeeds if the marker file $1 is missing, or older than a source file or directory.
is_build_stale() {
  [[ ! -e $1 || -n $(find "$KEELFS_HOME"/{pom.xml,conf/jvm,keelfs-*/pom.xml,keelfs-*/src/main} -newer "$1" -print -quit) ]]
}

# Builds the module $1 if needed, leaving its jar and those of its dependencies in $1/target/lib.
build_if_stale() {
  local target=$KEELFS_HOME/$1/target
  is_build_stale "$target/lib/.built" || return 0
  [[ -w $KEELFS_HOME ]] || exit_with_error "the build in $KEELFS_HOME is missing or out of date, and the directory is not writable"
  (
    flock 9
    is_build_stale "$target/lib/.built" || exit 0
    echo "keelfs: building $1; the first build also downloads its dependencies" >&2
    # The jars go to a new directory, so that running processes keep the files that they have open.
    rm -rf "$target/dependency" && mkdir -p "$target/dependency" && touch "$target/dependency/.built"
    run_maven --quiet --threads 1C --projects "$1" --also-make -Dmaven.test.skip -Dchecks.skip -Dassembly.skipAssembly \
      package dependency:copy-dependencies -DincludeScope=runtime >"$target/build.log" 2>&1 </dev/null || {
      tail -n 40 "$target/build.log" >&2
      exit_with_error "the build failed; its output is in $target/build.log"
    }
    cp "$target/$1"-*.jar "$target/dependency" && rm -rf "${target:?}/lib" && mv "$target/dependency" "$target/lib"
  ) 9<"$KEELFS_HOME/pom.xml" || exit
}
