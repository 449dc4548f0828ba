# shellcheck shell=bash
# Sourced by the scripts that measure admission. Starts a local cluster whose nodes and provers have cores of their
# own, so that a load generator cannot slow them except through the API. Needs jq.
#
#   POLLARD, UP_FLAGS   as for scripts/benchmark
#   NODE_CORES          of each of the 3 nodes
#   PROVER_CORES        one for each prover worker. The orderers and generators get the remaining cores
pollard=${POLLARD:-pollard}
directory=$(mktemp -d)
export POLLARD_CLIENT_CONFIG="$directory/cluster/client.json"
trap 'kill -INT "$up"; wait; rm -rf "$directory"' EXIT

first_core=$(awk '/Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)
core_count=$(nproc)
node_cores=${NODE_CORES:-$((core_count / 8))}
prover_cores=${PROVER_CORES:-$((3 * core_count / 8))}
first_spare=$((3 * node_cores + prover_cores))
spare_count=$((core_count - first_spare))

# format_cores OFFSET COUNT prints a list for taskset.
format_cores() { echo "$((first_core + $1))-$((first_core + $1 + $2 - 1))"; }

list_pids() { jq -r --arg role "$1" '.[] | select(.role == $role) | .pid' "$directory/cluster/processes.json"; }

# `pollard status` exits 1 while it lists a problem.
sum_epochs() { { "$pollard" status --json || true; } 2>/dev/null | jq '[.shards[].epoch | tonumber] | add'; }

format_time() { date -u -d "@$1" +%FT%TZ; }

# shellcheck disable=SC2086
GOMAXPROCS=$node_cores "$pollard" up --data-dir "$directory/cluster" --base-port 0 --accounts 40000000 --shards 8 \
  --provers 1 --prover-workers "$prover_cores" ${UP_FLAGS:-} >&2 &
up=$!
until [[ -f $POLLARD_CLIENT_CONFIG ]]; do
  kill -0 "$up"
  sleep 0.1
done
mapfile -t nodes < <(list_pids node)
{
  for index in "${!nodes[@]}"; do taskset -apc "$(format_cores $((index * node_cores)) "$node_cores")" "${nodes[index]}"; done
  for pid in $(list_pids prover); do taskset -apc "$(format_cores $((3 * node_cores)) "$prover_cores")" "$pid"; done
  for pid in $(list_pids orderer); do taskset -apc "$(format_cores "$first_spare" $((spare_count / 2)))" "$pid"; done
} >/dev/null
