#!/usr/bin/env bash
# Has b975c48 begin to restore Monday's backup, and keeps that cluster with Tuesday's backup.
#
#   make-cut-short-restore.sh RELEASE/bin/quillstone OUT.tar.xz
set -euo pipefail
quillstone=$1 out=$(realpath "$2") url=http://127.0.0.1:22990
work=$(mktemp -d /tmp/quillstone-sample.XXXXXX)
trap '"$quillstone" cluster down --dir "$work/live"; rm -r "$work"' EXIT
up() { "$quillstone" cluster up --dir "$work/live" --port 22990 --shards 1 --heap 512m "$@"; }
put() { curl -sSf -o /dev/null -X PUT "$url/archive/_doc/d1?timeout=20s" -d "{\"body\": \"$1\"}"; }

up
put monday
curl -sSf -o "$work/bundle" "$url/archive/_backup?after=0:"
put tuesday
"$quillstone" backup --url "$url" "$work/tuesday"
"$quillstone" cluster down --dir "$work/live"
rm -r "$work/live"

up --restoring
curl -sSf -o /dev/null "$url/archive/_restore?timeout=20s" --data-binary "@$work/bundle"
"$quillstone" cluster down --dir "$work/live"
rm "$work/live"/*.log
tar -C "$work" --owner=0 --group=0 --numeric-owner -cJf "$out" live tuesday
