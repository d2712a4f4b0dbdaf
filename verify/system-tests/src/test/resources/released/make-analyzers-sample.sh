#!/usr/bin/env bash
# Has a release store an index with analyzers.json, and one with spellings.json as its template, for
# ReleasedAnalyzersTest.
#
#   make-analyzers-sample.sh RELEASE/bin/quillstone OUT.tar.xz [PORT]
#
# The sample holds a stopped cluster, and a backup of each index with its list. It needs curl.
set -euo pipefail
quillstone=$1 out=$(realpath "$2") port=${3:-22990}
work=$(mktemp -d /tmp/quillstone-sample.XXXXXX)
live=$work/live sample=$work/sample url=http://127.0.0.1:$port
trap '"$quillstone" cluster down --dir "$live"; rm -r "$work"' EXIT
mkdir "$sample"

must() { curl -sS --fail-with-body -X "$1" "$url$2" --data-binary "$3" && echo; }

"$quillstone" cluster up --dir "$live" --port "$port" --shards 1 --heap 512m
must PUT /law "@$(dirname "$0")/analyzers.json"
must PUT '/law/_doc/old?timeout=20s' '{"commas": "securities", "lenient": "irs", "accents": "koln",
  "classes": "21-cv-88", "grams": "law", "quoted": "damages awarded"}'
"$quillstone" backup --url "$url" --collection law "$sample/backup"
"$quillstone" receipts --url "$url" --collection law --out "$sample/takedowns.ndjson"
must PUT /_index_template/spelled "{\"index_patterns\": [\"spelled*\"], \"template\": $(<"$(dirname "$0")/spellings.json")}"
must PUT /spelled '{}'
must PUT '/spelled/_doc/old?timeout=20s' '{"text": "Hawai\u02BBi juris\u00AD\n  diction", "docket": "1 00 456"}'
"$quillstone" backup --url "$url" --collection spelled "$sample/spelled"
"$quillstone" receipts --url "$url" --collection spelled --out "$sample/spelled.ndjson"
"$quillstone" cluster down --dir "$live"
cp -r "$live" "$sample/cluster"
rm "$sample/cluster"/*.log
sed -i "s/:${port%?}\([0-9]\)/:2299\1/g" "$sample/cluster"/{cluster.json,*.properties}

tar -C "$sample" --owner=0 --group=0 --numeric-owner -cJf "$out" .
