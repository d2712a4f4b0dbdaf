#!/usr/bin/env bash
# Has a release store documents with routings, and a standby of their index, for ReleasedRoutingsTest.
#
#   make-routings-sample.sh RELEASE/bin/quillstone OUT.tar.xz [PORT]
#
# The sample holds a stopped cluster from before it had the standby, its backup, and the stopped
# second site, which has one takedown that is later than the backup. It needs curl.
set -euo pipefail
quillstone=$1 out=$(realpath "$2") port=${3:-22970}
work=$(mktemp -d /tmp/quillstone-sample.XXXXXX)
live=$work/live second=$work/second sample=$work/sample url=http://127.0.0.1:$port
trap '"$quillstone" cluster down --dir "$live"; "$quillstone" cluster down --dir "$second"; rm -r "$work"' EXIT
mkdir "$sample"

must() { curl -sS --fail-with-body -X "$1" "$url$2" ${3:+--data-binary "$3"} && echo; }
put() { must PUT "/dockets/_doc/$1?timeout=20s${2:+&$2}" "{\"text\": \"$3\"}"; }
delete() { must DELETE "/dockets/_doc/$1?timeout=20s&$2"; }
takedown() { must POST "/dockets/_takedown/$1?timeout=20s"; }

write() {
  put "$1-plain" '' plain
  put "$1-routed" routing=a first && put "$1-routed" routing=a edited
  put "$1-versioned" 'routing=a&version=7&version_type=external' versioned
  put "$1-deleted" 'routing=a&version=7&version_type=external' deleted
  delete "$1-deleted" 'routing=a&version=9&version_type=external'
  put "$1-sealed" routing=a sealed && takedown "$1-sealed"
}

# The tests move a sample from these ports and this folder.
keep() { # folder, name, first port
  "$quillstone" cluster down --dir "$1"
  cp -r "$1" "$sample/$2"
  rm "$sample/$2"/*.log
  sed -i "s/:${3%?}\([0-9]\)/:2299\1/g; s#$second#$live#" "$sample/$2"/{cluster.json,*.properties}
}

# Frequent erasure brings frequent checkpoints, which put the first writes in segments.
"$quillstone" cluster up --dir "$live" --port "$port" --shards 2 --heap 512m --erase-within-seconds 4
must PUT /dockets
write early
sleep 10
write late
keep "$live" cluster "$port"

"$quillstone" cluster up --dir "$live"
"$quillstone" cluster up --dir "$second" --port $((port + 10)) --shards 1 --heap 512m
"$quillstone" standby add site-b --url "$url" --collection dockets --to "http://127.0.0.1:$((port + 10))"
"$quillstone" backup --url "$url" --collection dockets "$sample/backup"
takedown late-plain
keep "$second" second-site $((port + 10))

tar -C "$sample" --owner=0 --group=0 --numeric-owner -cJf "$out" .
