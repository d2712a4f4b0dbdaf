#!/usr/bin/env bash
# Has a release store a little invented text in each of its formats, for ReleasedDataTest.
#
#   make-sample.sh RELEASE/bin/quillstone OUT.tar.xz [PORT]
#
# The sample holds two crash images of one cluster, a backup, a list of takedowns, API keys, and
# the answers that the release gave. It needs curl and jq.
set -euo pipefail
quillstone=$1 out=$(realpath "$2") port=${3:-22990}
work=$(mktemp -d /tmp/quillstone-sample.XXXXXX)
live=$work/live sample=$work/sample url=http://127.0.0.1:$port
trap '"$quillstone" cluster down --dir "$live"; rm -r "$work"' EXIT
mkdir "$sample"

call() { curl -sS -X "$1" "$url$2" ${3:+--data-binary "$3"}; }
must() { curl -sSf -o /dev/null -X "$1" "$url$2" ${3:+--data-binary "$3"}; }
pids() { jq -r "${1:-.nodes[]} | .pid" "$live/cluster.json"; }
green() { must GET '/_cluster/health?wait_for_status=green&timeout=60s'; }

words=(harbour ferry tariff orchard sealed lantern quarry appealing dépôt viaduct meadow)
kinds=(news filing record)
text() { # number, edition
  local body='' i
  for ((i = 0; i < 3 + $1 % 9; i++)); do body+="${words[($1 * 7 + i * i + $1 / 11 * i) % 11]} "; done
  printf '{"title": "Notice %s, %s edition", "body": "%s%s", "kind": "%s", "published": "20%02d-03-01", "pages": %s, "fee": %s.50, "unmapped": [1, {"a": null}]}' \
    "$1" "$2" "$body" "$2" "${kinds[$1 % 3]}" $(($1 % 5 + 20)) "$1" "$1"
}
put() { must PUT "/archive/_doc/d$1?timeout=20s${3:+&version=$3&version_type=external}" "$(text "$1" "$2")"; }
delete() { must DELETE "/archive/_doc/d$1?timeout=20s${2:+&version=$2&version_type=external}"; }
takedown() { must POST "/archive/_takedown/d$1?timeout=20s" "{\"reason\": \"Sealed by order № $1\"}"; }

# One of each kind of write, on the ids from $1 to $1 + 7. Those from 100 have external versions.
revise() {
  put "$1" "$2" && put $(($1 + 1)) "$2" && put $(($1 + 200)) "$2"
  delete $(($1 + 2)) && delete $(($1 + 3)) && put $(($1 + 3)) "$2"
  takedown $(($1 + 4)) && takedown $(($1 + 5)) && takedown $(($1 + 204))
  put $(($1 + 100)) "$2" 70 && delete $(($1 + 101)) 80 && takedown $(($1 + 102))
}

image() {
  local running
  running=$(pids '.nodes[] | select(.name != "n3")')
  # shellcheck disable=SC2086
  kill -STOP $running
  cp -r "$live" "$sample/$1"
  # shellcheck disable=SC2086
  kill -CONT $running
  rm "$sample/$1"/*.log
}

answer() { # method, target, body
  call "$@" | jq -c --arg method "$1" --arg target "$2" --arg body "${3:-}" \
    '{$method, $target, $body, answer: .}' >>"$sample/answers.ndjson"
}

cat >"$work/mapping.json" <<'JSON'
{"settings": {"index": {"similarity": {"default": {"type": "BM25", "k1": 0.9, "b": 0.4}}}},
 "mappings": {"properties": {
   "title": {"type": "text"}, "kind": {"type": "keyword", "ignore_above": 40},
   "body": {"type": "text", "analyzer": "english", "fields": {"exact": {"type": "text"}}},
   "published": {"type": "date"}, "pages": {"type": "long"}, "fee": {"type": "double"}}}}
JSON

# Frequent erasure brings frequent checkpoints, which put these writes in segments.
"$quillstone" cluster up --dir "$live" --port "$port" --shards 4 --heap 512m \
  --mapping "$work/mapping.json" --erase-within-seconds 4
# Without these, a shard would be so small that its segments merge at once.
must POST '/archive/_bulk?timeout=20s' "$(printf '{"index": {"_id": "slip%s"}}\n{"kind": "slip"}\n' {1..1000})"$'\n'
for n in {0..99}; do put "$n" first; done
for n in {100..139}; do put "$n" first 5; done
must PUT '/archive/_doc/d%C3%A9p%C3%B4t%2F%F0%9D%84%9E' "$(text 7 first)"
revise 0 second
"$quillstone" cluster add-node --dir "$live" --rack r1
sleep 20
revise 10 second
sleep 8
# With no takedown among them, these leave the rows that they supersede in place, under a mask.
for n in {60..67}; do put "$n" second; done
for n in {70..73}; do delete "$n"; done
sleep 15
"$quillstone" cluster down --dir "$live"

# These stay in the log, and n3 misses the last of them.
"$quillstone" cluster up --dir "$live" --erase-within-seconds 3600
green
sleep 15
revise 20 third
kill -KILL "$(pids '.nodes[] | select(.name == "n3")')"
revise 30 fourth
"$quillstone" backup --url "$url" "$sample/backup"
takedown 50
"$quillstone" receipts --url "$url" --out "$sample/takedowns.ndjson"
sleep 3
image cluster

for id in {0..139} 200 204 210 214 220 224 230 234 %C3%A9p%C3%B4t%2F%F0%9D%84%9E; do
  answer GET "/archive/_doc/d$id"
  answer GET "/archive/_takedown/d$id"
done
for query in '{"match_all": {}}' '{"match": {"body": "appeal quarries"}}' '{"match": {"title": "first"}}' \
  '{"match_phrase": {"body.exact": "sealed lantern"}}' '{"match": {"body.exact": "dépôt fourth"}}' \
  '{"term": {"kind": "filing"}}' '{"range": {"fee": {"gt": 20.5, "lte": 101.5}}}' \
  '{"range": {"published": {"gte": "2023"}}}' '{"prefix": {"body.exact": "via"}}'; do
  search='/archive/_search?search_type=dfs_query_then_fetch&timeout=20s'
  answer POST "$search" "{\"query\": $query, \"size\": 200, \"_source\": [\"title\"]}"
  answer POST "$search" "{\"query\": $query, \"size\": 5, \"sort\": [{\"pages\": \"desc\"}, \"_id\"],
    \"aggs\": {\"kinds\": {\"terms\": {\"field\": \"kind\"}}}}"
done

# Each of these is an entry of the controllers' log, and 4,096 entries bring a snapshot.
curl -sSf -o /dev/null -X DELETE "$url/_cluster/drain/n1#[1-4200]" >/dev/null
sleep 3
image cluster-with-snapshot

"$quillstone" credentials --out "$work/credentials" --node n1=localhost --key court-feed=takedown
cp -r "$work/credentials/keys" "$work/credentials/nodes/n1/api-keys.json" "$sample"

tar -C "$sample" --owner=0 --group=0 --numeric-owner -cJf "$out" .
