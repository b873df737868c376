# Twelve thousand peers

[performance.md](../docs/performance.md) has the figures.
