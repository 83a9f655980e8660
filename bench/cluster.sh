# Sourced by the scripts beside it: a cluster on SERVER_CORES that ends with the script.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d -p "${DIR:-/var/tmp}")
spotkv=$work/spotkv
gateway=127.0.0.1:${PORT:-7560}
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
go -C "$root" build -o "$spotkv" ./cmd/spotkv

sim() { "$spotkv" sim "$@" --dir "$work/cluster"; }
load() { taskset -c "${LOAD_CORES:-16-23}" "$@"; }

# up takes flags for `sim up`, and returns once every shard is healthy.
up() {
  touch "$work/log"
  taskset -c "${SERVER_CORES:-0-15}" "$spotkv" sim up --dir "$work/cluster" --port "${gateway#*:}" "$@" >"$work/log" 2>&1 &
  until grep -q '^ready' "$work/log"; do
    kill -0 $! 2>/dev/null || { cat "$work/log" >&2; exit 1; }
    sleep 0.2
  done
}
