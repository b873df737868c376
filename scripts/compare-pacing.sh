#!/usr/bin/env bash
# Usage: scripts/compare-pacing.sh build|run
runs=(steady:"full mixed household" unpaced:"full storm mixed" deadline:mixed delay:"home storm" small:full combined:mixed-storm)
for run in "${runs[@]}"; do
  variant=${run%%:*}
  if [ "$1" = build ]; then
    go build -ldflags "-X custody/internal/core/bandwidth.variant=$variant" -o "$variant" ./cmd/custody
  else
    SCENARIOS=${run#*:} EPOCH_SECONDS=25 EPOCH_COUNT=1 scripts/bench-home-links.sh "$PWD/$variant" --verify 0.05 | tail -n +2 | tr -s ' ' | sed "s/^/$variant /" &
  fi
done
wait
