#!/usr/bin/env bash
# Has a release store several indices, with their copies and lineages, for ReleasedIndicesTest.
#
#   make-indices-sample.sh RELEASE/bin/quillstone OUT.tar.xz [PORT]
#
# The sample holds two crash images of one cluster, and a backup and a list of two of its indices.
# It needs curl and jq.
set -euo pipefail
quillstone=$1 out=$(realpath "$2") port=${3:-22990}
work=$(mktemp -d /tmp/quillstone-sample.XXXXXX)
live=$work/live sample=$work/sample url=http://127.0.0.1:$port
trap '"$quillstone" cluster down --dir "$live"; rm -r "$work"' EXIT
mkdir "$sample"

must() { curl -sS --fail-with-body -X "$1" "$url$2" ${3:+--data-binary "$3"} && echo; }
put() { must PUT "/$1/_doc/$2?timeout=20s" "{\"text\": \"$3\"}"; }
delete() { must DELETE "/$1/_doc/$2?timeout=20s"; }
takedown() { must POST "/$1/_takedown/$2?timeout=20s"; }

# Fills NAME-1 behind the alias NAME, and copies it into NAME-2.
copied() {
  must PUT "/$1-1" "{\"aliases\": {\"$1\": {}}}"
  must PUT "/$1-2"
  for id in 1 2 3 4 5; do put "$1" "$id" "$1"; done
  must POST /_reindex "{\"source\": {\"index\": \"$1-1\"}, \"dest\": {\"index\": \"$1-2\"}}"
}

edit() { put "$1" 1 edited && delete "$1" 2 && takedown "$1" 3 && put "$1" 6 added; }

export_index() {
  "$quillstone" backup --url "$url" --collection "$1" "$sample/$1-backup"
  "$quillstone" receipts --url "$url" --collection "$1" --out "$sample/$1-takedowns.ndjson"
}

image() {
  local running
  mapfile -t running < <(jq -r '.nodes[].pid' "$live/cluster.json")
  sleep 3
  kill -STOP "${running[@]}"
  cp -r "$live" "$sample/$1"
  kill -CONT "${running[@]}"
  rm "$sample/$1"/*.log
}

"$quillstone" cluster up --dir "$live" --port "$port" --shards 1 --heap 512m

# This copy waits for its swap.
copied opinions
edit opinions

# This one has been swapped in. Its source's backup and list are older than the takedown.
copied dockets
export_index dockets-1
must POST /_aliases '{"actions": [{"remove": {"index": "dockets-1", "alias": "dockets"}},
  {"add": {"index": "dockets-2", "alias": "dockets"}}]}'
edit dockets

# Of this lineage only the takedowns are left, and its list lacks the second.
must PUT /notices
for id in 1 2 3 4 5; do put notices "$id" notices; done
takedown notices 4
export_index notices
takedown notices 5
must DELETE /notices

must PUT /_index_template/news '{"index_patterns": ["news-*"], "template": {"aliases": {"news": {}},
  "settings": {"analysis": {"analyzer": {"wire": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding", "porter_stem"]}}}},
  "mappings": {"properties": {"text": {"type": "text", "analyzer": "wire"}}}}}'
must PUT /news-1 '{"aliases": {"public": {"filter": {"match": {"text": "open"}}}}}'
put news-1 1 "Open dépôts" && put news-1 2 "Sealed dépôts"
must PUT /shelved
put shelved 1 shelved
must POST /shelved/_close
image cluster

# Each of these is an entry of the controllers' log, and 4,096 entries bring a snapshot.
curl -sSf -o /dev/null -X DELETE "$url/_cluster/drain/n1#[1-4200]" >/dev/null
image cluster-with-snapshot

tar -C "$sample" --owner=0 --group=0 --numeric-owner -cJf "$out" .
