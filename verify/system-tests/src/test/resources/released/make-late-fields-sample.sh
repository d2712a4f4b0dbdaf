#!/usr/bin/env bash
# Has a release store two dynamic indices, for ReleasedLateFieldsTest. In one, `dynamic` was false.
#
#   make-late-fields-sample.sh RELEASE/bin/quillstone OUT.tar.xz [PORT]
set -euo pipefail
quillstone=$1 out=$(realpath "$2") port=${3:-22990}
work=$(mktemp -d /tmp/quillstone-sample.XXXXXX)
live=$work/live url=http://127.0.0.1:$port
trap '"$quillstone" cluster down --dir "$live"; rm -r "$work"' EXIT

must() { curl -sS --fail-with-body -X "$1" "$url$2?timeout=20s" --data-binary "$3" && echo; }

"$quillstone" cluster up --dir "$live" --port "$port" --shards 1 --heap 512m
for dynamic in true false; do
  index=was-$dynamic
  must PUT "/$index" "{\"mappings\": {\"dynamic\": $dynamic}}"
  must PUT "/$index/_doc/first" '{}'
  must PUT "/$index/_doc/held" '{"held": true, "sealed": true}'
  must PUT "/$index/_mapping" '{"dynamic": true}'
  must PUT "/$index/_doc/open" '{"held": false, "note": "--"}'
  must PUT "/$index/_doc/noted" '{"note": "secret"}'
  must PUT "/$index/_alias/$index-held" '{"filter": {"bool": {"must_not": {"term": {"held": true}}}}}'
  must PUT "/$index/_alias/$index-note" '{"filter": {"bool": {"must_not": {"match": {"note": "secret"}}}}}'
done
"$quillstone" cluster down --dir "$live"
rm "$live"/*.log
# The tests move a sample from these ports.
for i in {0..9}; do sed -i "s/:$((port + i))/:2299$i/g" "$live"/cluster.json "$live"/*.properties; done
tar -C "$work" -cJf "$out" --transform s/^live/cluster/ live
