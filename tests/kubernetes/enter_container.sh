#!/usr/bin/env bash
# Process 1 of new mount, network and PID namespaces: builds a read-only root, and executes a command in it.
# Usage: enter_container.sh ROOT UID GID [SOURCE:TARGET:ro|rw...] -- COMMAND...
# It waits for a line on standard input, which signals that its network is configured.
set -euo pipefail
root_directory=$1 user_id=$2 group_id=$3
shift 3
read -r _
mount -t tmpfs -o mode=755 root "$root_directory"
for name in bin sbin lib lib64; do
  ln -s "usr/$name" "$root_directory/$name"
done
mkdir "$root_directory"/{proc,dev}
mount -t proc proc "$root_directory/proc"
while [[ $1 != -- ]]; do
  IFS=: read -r source target mode <<<"$1"
  mkdir -p "$(dirname "$root_directory$target")"
  if [[ -d $source ]]; then mkdir -p "$root_directory$target"; else touch "$root_directory$target"; fi
  mount --bind -o "$mode" "$source" "$root_directory$target"
  shift
done
ln -s /proc/self/fd "$root_directory/dev/fd"
mount -o remount,ro "$root_directory"
exec chroot "$root_directory" setpriv --reuid="$user_id" --regid="$group_id" --clear-groups --no-new-privs "${@:2}"
