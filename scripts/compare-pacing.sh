#!/usr/bin/env bash
# Usage: scripts/compare-pacing.sh build|run
runs=(combined:"home full household mixed storm" steady:home unpaced:home deadline:"home household" delay:household small:home)
for run in "${runs[@]}"; do
  variant=${run%%:*}
  if [ "$1" = build ]; then
    go build -ldflags "-X custody/internal/core/bandwidth.variant=$variant" -o "$variant" ./cmd/custody
  else
    SCENARIOS=${run#*:} EPOCH_SECONDS=25 EPOCH_COUNT=1 scripts/bench-home-links.sh "$PWD/$variant" --verify 0.05 | tail -n +2 | tr -s ' ' | sed "s/^/$variant /" &
  fi
done
wait
