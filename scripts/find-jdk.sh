# Sourced by the scripts and launchers. Exports JAVA_HOME for a JDK 25, or exits with instructions.

# They precede a launcher's choice of collector. The JVM does not start with two, and
# JAVA_TOOL_OPTIONS or JDK_JAVA_OPTIONS may have selected another.
# shellcheck disable=SC2034 # The launchers use it.
collector_reset_options=(-XX:-Use{Serial,Parallel,G1,Z,Shenandoah}GC)

is_jdk_25() {
  [[ -x "$1/bin/javac" && -f "$1/release" && "$(<"$1/release")" == *'JAVA_VERSION="25'* ]]
}

find_jdk() {
  local candidate javac_path
  javac_path="$(readlink -f "$(command -v javac)" 2>/dev/null || true)"
  for candidate in "${JAVA_HOME:-}" "${javac_path%/bin/javac}" /usr/lib/jvm/* \
    "${HOME:-}"/.sdkman/candidates/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    "${CONDA_PREFIX:-}/lib/jvm"; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME="$candidate"
      return
    fi
  done
  cat >&2 <<'MESSAGE'
Tenure requires JDK 25, and none was found in JAVA_HOME, on PATH or under /usr/lib/jvm.
Install one in any of these ways, and set JAVA_HOME if it is in another directory:
  sudo apt-get install openjdk-25-jdk-headless
  conda install -c conda-forge openjdk=25
  download Temurin 25 from https://adoptium.net
MESSAGE
  exit 1
}

find_jdk
