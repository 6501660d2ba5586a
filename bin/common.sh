# Shared by termflow and termflow-bench: finds Java 25 and, in a checkout, builds the project.
# shellcheck shell=bash

root_directory=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")

exit_with_error() {
  echo "termflow: $1" >&2
  exit 1
}

is_java_25() {
  [[ -x $1/bin/java ]] && grep -qsE '^JAVA_VERSION="25[."-]' "$1/release"
}

# Sets java_home.
find_java() {
  if [[ -n ${TERMFLOW_JAVA_HOME:-} ]]; then
    java_home=$TERMFLOW_JAVA_HOME
    is_java_25 "$java_home" ||
      exit_with_error "TERMFLOW_JAVA_HOME=$java_home is not Java 25; set it to a JDK 25 directory, or unset it"
    return
  fi
  local java_on_path
  java_on_path=$(readlink -f "$(command -v java)" || true)
  for java_home in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_java_25 "$java_home"; then
      return
    fi
  done
  exit_with_error "Java 25 was not found; install a JDK 25 (such as Temurin 25), or set JAVA_HOME to its directory"
}

compute_source_hash() {
  (cd "$root_directory" && find pom.xml packaging termflow-*/pom.xml termflow-*/src/main -type f -printf '%p %s %T@\n') |
    LC_ALL=C sort | sha256sum | cut -c1-16
}

# Builds the sources into the directory $1. A finished build is never modified, so a rebuild cannot
# disturb a running command. The caller holds the build lock.
build_sources() {
  local builds_directory=$root_directory/target/builds
  local output_directory=$root_directory/termflow-benchmark/target/quick
  command -v mvn >/dev/null || exit_with_error "mvn was not found; install Apache Maven 3.8 or later to build Termflow"
  echo "termflow: building the changed sources" >&2
  rm -rf "$output_directory"/termflow-[0-9]*
  if ! (cd "$root_directory" && JAVA_HOME=$java_home mvn -B -q -T4 -Pquick -pl termflow-benchmark -am package) \
    >"$builds_directory/build.log" 2>&1 </dev/null 9>&-; then
    grep -m 20 'ERROR' "$builds_directory/build.log" >&2 || true
    exit_with_error "the build failed; see $builds_directory/build.log"
  fi
  mv "$output_directory"/termflow-[0-9]*/termflow-*/lib "$1"
  touch "$1"
  ln -sfn "$(basename "$1")" "$builds_directory/latest.new"
  mv -T "$builds_directory/latest.new" "$builds_directory/latest"
  # shellcheck disable=SC2012
  ls -dt "$builds_directory"/lib-* | tail -n +4 | xargs -r -d '\n' rm -rf
}

# Sets library_directory. With the argument "any", the latest build serves even if sources changed.
find_libraries() {
  local builds_directory=$root_directory/target/builds
  if [[ ! -f $root_directory/pom.xml ]]; then
    library_directory=$root_directory/lib
  elif [[ $1 == any && -d $builds_directory/latest ]]; then
    library_directory=$(readlink -f "$builds_directory/latest")
  else
    library_directory=$builds_directory/lib-$(compute_source_hash)
    if [[ ! -d $library_directory ]]; then
      mkdir -p "$builds_directory"
      {
        flock 9
        [[ -d $library_directory ]] || build_sources "$library_directory"
      } 9>"$builds_directory/lock"
    fi
  fi
}

# Sets java_command to the JVM, its common options and the class path. $1 is as for find_libraries.
prepare_java_command() {
  find_java
  find_libraries "$1"
  # A node recognizes a full disk by the C library's message, which must not be translated.
  if [[ -n ${LC_ALL:-} ]]; then
    export LC_CTYPE=$LC_ALL
    unset LC_ALL
  fi
  export LC_MESSAGES=C
  java_command=("$java_home/bin/java" --enable-native-access=ALL-UNNAMED -XX:-UsePerfData
    "-Dtermflow.root=$root_directory" -cp "$library_directory/*")
}

# Replaces this process with the load generator's main class $1.
exec_load_generator() {
  prepare_java_command current
  local user_options
  read -ra user_options <<<"${TERMFLOW_BENCH_JAVA_OPTIONS:-}"
  exec "${java_command[@]}" -XX:+UseParallelGC -XX:ParallelGCThreads=4 -XX:MaxRAMPercentage=25 -Xmn256m \
    -XX:+ExitOnOutOfMemoryError "${user_options[@]}" "$@"
}

# Compiles the package of the testkit's test class $1, with the source directory $2 unless that is
# empty, and runs the class with the other arguments. The sources need only JUnit and the product.
run_test_class() {
  local class_name=$1 extra_directory=$2 class_path sources user_options
  shift 2
  prepare_java_command current
  class_directory=$(mktemp -d)
  trap 'rm -rf "$class_directory"' EXIT
  (cd "$root_directory" && mvn -B -q -N dependency:build-classpath "-Dmdep.outputFile=$class_directory/classpath")
  class_path="$library_directory/*:$(<"$class_directory/classpath"):$class_directory"
  class_path+=":$root_directory/termflow-testkit/src/test/resources"
  mapfile -d '' sources < <(find ${extra_directory:+"$root_directory/$extra_directory"} \
    "$root_directory/termflow-testkit/src/test/java/io/termflow/testkit/${class_name%.*}" -name '*.java' -print0)
  "$java_home/bin/javac" -proc:none -cp "$class_path" -d "$class_directory" "${sources[@]}"
  read -ra user_options <<<"${TERMFLOW_TEST_JAVA_OPTIONS:-}"
  "$java_home/bin/java" --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC "${user_options[@]}" \
    -cp "$class_path" "io.termflow.testkit.$class_name" "$@"
}
