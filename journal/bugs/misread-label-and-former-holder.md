# A former holder seemed to confirm a wipe that it had not made

Seed 500175 of `TestParitySeeds` broke E1. A label read as a free slot, the document was rebuilt, and its holder confirmed the wipe. A later read found the label again.

The product was right. It confirms nothing while `MayLackGroupLabels` holds, and the real store's checksum sets that for any misread label. The simulated disk set it only in the shapes that model the checksum.
So the guard had never run in a parity test, and no mutation covered it. The disk now reports a misread label in every shape, and the guard has a scripted test and a mutation.

A model that omits a detector fails like a product that lacks one. Read the real implementation of the interface before the caller.
