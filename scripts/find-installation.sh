# Sourced after find-jdk.sh, with $home set. Sets class_path and cache_directory for the checkout
# or distribution in $home, or exits if it is not built.
# shellcheck disable=SC2154 # The caller sets home.

is_distribution() {
  [[ -d "$home/lib" ]]
}

# An AOT cache fits one collector, one build and one JDK. The argument is the collector.
is_cache_current() {
  local jar
  for jar in "${jars[@]}"; do
    [[ "$cache_directory/$1.aot" -nt "$jar" ]] || return 1
  done
}

# Prints each file's name, size and modification time. The second form is that of macOS.
describe_files() {
  stat -L -c '%n %s %Y' "$@" 2>/dev/null || stat -L -f '%N %z %m' "$@"
}

find_installation() {
  local target server_jar checksum
  if is_distribution; then
    target="$home"
    server_jar="$home/lib/tenure-server.jar"
  else
    target="$home/tenure-server/target"
    server_jar="$target/tenure-server.jar"
  fi
  if [[ ! -f "$server_jar" ]]; then
    echo "tenure: $server_jar does not exist; run $home/scripts/build" >&2
    exit 1
  fi
  jars=("$server_jar" "$target"/lib/*.jar)
  # shellcheck disable=SC2034 # The caller uses it.
  class_path="$server_jar:$target/lib/*"

  # The JVM rejects a cache if the size or the modification time of a jar has changed.
  checksum="$(
    cd "$target" || exit
    cksum <<<"$(<"$JAVA_HOME/release")$(describe_files "${jars[@]#"$target/"}")"
  )"
  cache_directory="$target/aot/${checksum%% *}"
  if [[ ! -d "$cache_directory" && ! -w "$target" ]]; then
    cache_directory="${XDG_CACHE_HOME:-${HOME:-}/.cache}/tenure/aot/${checksum%% *}"
  fi
}

find_installation
