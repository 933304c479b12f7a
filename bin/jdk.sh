# Sourced by the other scripts: sets JAVA_HOME and JDK_RELEASE to a JDK 25 or later, or says how to get one.
# shellcheck shell=bash

is_jdk_25() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  while read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+)([^\"]*) ]]; then
      JDK_RELEASE=${BASH_REMATCH[1]}${BASH_REMATCH[2]}
      ((BASH_REMATCH[1] >= 25))
      return
    fi
  done <"$1/release"
  return 1
}

find_jdk() {
  local on_path candidate
  is_jdk_25 "${JAVA_HOME:-}" && return
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_jdk_25 "$candidate"; then
      JAVA_HOME=$candidate
      return
    fi
  done
  echo "reckon: no JDK 25 was found. Install one (for example from https://adoptium.net) and set JAVA_HOME to it." >&2
  exit 2
}

find_jdk
export JAVA_HOME JDK_RELEASE
