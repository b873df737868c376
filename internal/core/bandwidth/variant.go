package bandwidth

// variant selects an alternative design at link time, for scripts/compare-pacing.sh.
var variant string
