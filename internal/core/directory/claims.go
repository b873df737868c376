package directory

import "custody/internal/protocol"

// GetLegacyClaims returns the generation claims that the directory file had before they got files of their own.
// The table carries them unchanged, so a crash during their migration loses none.
func (t *Table) GetLegacyClaims() []protocol.GenerationClaim { return t.claims }
