#!/usr/bin/env bash
# Regenerates the MessagePack codec of internal/protocol, with every exported struct encoded as an array.
set -euo pipefail
cd "$(dirname "$0")/../internal/protocol"
struct_names=$(sed -nE 's/^type ([A-Z][A-Za-z0-9]*) struct.*/\1/p' ./*.go | sort | tr '\n' ' ')
go tool msgp -file . -o codec_gen.go -io=false -tests=false \
  -d 'ignore Payload Operation Message Command AlwaysTrue' -d "vartuple $struct_names" >/dev/null
