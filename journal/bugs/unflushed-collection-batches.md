# An import into a collection stored nothing, and succeeded

The collection became part of `BatchKey`. `BulkWriter.Flush` did not iterate over its pending keys, but constructed each one from a group and a class, and so never found those of a collection.
Their callbacks never ran, and `import` counts only failures. The test of a collection's depositor found it eight minutes later; the tests of the epoch had stored with `Put`.

To drain a map, iterate over the map. And count successes: `import`, `export` and `verify` now fail unless every file that they have found has an outcome. `rotate-key` ends only after a listing that finds nothing to do.
