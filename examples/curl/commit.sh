#!/usr/bin/env bash
# Commits a file exactly once with Bash 5, curl and jq, then reads it back to stdout. Running it again is safe.
# For a secured cluster, pass an https:// URL and set VARVE_CACERT and VARVE_TOKEN_FILE.
# A node that listens beyond loopback also needs VARVE_CLUSTER_ID, which `varve status` prints.
set -euo pipefail
start_us=${EPOCHREALTIME/[.,]/}
if [[ $# -ne 5 ]]; then
    echo "Usage: $0 URL DATABASE TABLE IDEMPOTENCY_KEY FILE" >&2
    exit 2
fi
url=$1 database=$2 table=$3 key=$4 file=$5

work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
curl_options=(--silent --show-error --fail-with-body --max-time 10 --retry 5 --retry-connrefused)
if [[ -n ${VARVE_CACERT:-} ]]; then
    curl_options+=(--cacert "$VARVE_CACERT")
fi
if [[ -n ${VARVE_TOKEN_FILE:-} ]]; then
    # As an argument, the token would be visible to other users.
    echo "Authorization: Bearer $(<"$VARVE_TOKEN_FILE")" >"$work_directory/header"
    curl_options+=(--proto '=https' --header "@$work_directory/header")
fi

# Posts stdin to an operation of the named cluster. The response goes through a file, which curl truncates before each retry.
post_request() {
    : >"$work_directory/response"
    jq --arg cluster_id "${VARVE_CLUSTER_ID:-}" '.receiver = {$cluster_id}' >"$work_directory/request"
    if ! curl "${curl_options[@]}" --header 'Content-Type: application/json' --data-binary "@$work_directory/request" \
        --output "$work_directory/response" "$url/v1/$1" "${@:2}"; then
        cat "$work_directory/response" >&2
        # A superseded run had no effect, so run the script again.
        if jq --exit-status '.failure.code == "SUPERSEDED"' "$work_directory/response" &>/dev/null; then
            exit 6
        fi
        # Without reading outcome_class, any other failure must count as uncertain.
        exit 4
    fi
    cat "$work_directory/response"
}

base64 <"$file" | tr -d '\n' >"$work_directory/data" || exit 2
# Without the current log position, a refusal or a resolve of an earlier run would supersede this one.
status=$(jq --null-input --arg database "$database" '{$database}' | post_request get_log_position)
# run_start lets a resolve stop this run even if it precedes that reply.
elapsed_us=$(((${EPOCHREALTIME/[.,]/} - start_us) * 1001 / 1000))
response=$(jq --null-input --arg database "$database" --arg table "$table" --arg key "$key" \
    --argjson status "$status" --argjson elapsed_us "$elapsed_us" --rawfile data "$work_directory/data" \
    '{$database, idempotency_key: $key, log_position: $status.log_status.log_position, changes: [{$table, added_blocks: [{uncompressed_data: $data}]}]}
     + ($status.log_status.shard_time_us | if . then {run_start: {shard_time_us: (tonumber - $elapsed_us)}} else {} end)' |
    post_request commit)
echo "$response" >&2

jq --arg database "$database" --arg table "$table" \
    '{$database, $table, version: .receipt.version, block_id: .receipt.first_block_id}' <<<"$response" |
    post_request read_block --header 'Accept: application/octet-stream'
