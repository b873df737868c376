package cli

import (
	"context"
	"errors"
	"io"
	"time"

	"custody/client"
)

// maxComparedSize is the largest document, in bytes, that stat reads in full by default.
const maxComparedSize = 1 << 20

type evidenceState string

const (
	evidenceValid       evidenceState = "valid"
	evidenceUncompared  evidenceState = "uncompared"
	evidenceInvalid     evidenceState = "invalid"
	evidenceUnavailable evidenceState = "unavailable"
	evidenceNone        evidenceState = "none"
)

type evidenceReport struct {
	Evidence      evidenceState `json:"evidence"`
	SHA256        string        `json:"sha256,omitempty"`
	ClaimedSHA256 string        `json:"claimed_sha256,omitempty"` // Signed, but not compared with the contents.
	Depositor     client.PeerID `json:"depositor,omitzero"`
	DepositedAt   time.Time     `json:"deposited_at,omitzero"`
}

// readEvidence describes the version of record. The error explains the states invalid and unavailable.
func readEvidence(ctx context.Context, archive *client.Client, record client.Record, comparesAnySize bool) (evidenceReport, error) {
	switch {
	case !record.HasEvidence:
		return evidenceReport{Evidence: evidenceNone}, nil
	case record.Damage != client.CodeOK && len(record.UnreadableRanges) == 0:
		return evidenceReport{Evidence: evidenceUnavailable}, nil // The report has the damage.
	}
	isCompared := comparesAnySize || record.Size <= maxComparedSize
	deposit, err := readDeposit(ctx, archive, record.Info, isCompared)
	switch {
	case errors.Is(err, client.ErrInvalidEvidence):
		return evidenceReport{Evidence: evidenceInvalid}, err
	case deposit == nil:
		return evidenceReport{Evidence: evidenceUnavailable}, err
	}
	report := evidenceReport{Evidence: evidenceValid, SHA256: deposit.SHA256.String(), Depositor: deposit.Depositor.ID, DepositedAt: deposit.DepositedAt}
	if !isCompared {
		report.Evidence, report.SHA256, report.ClaimedSHA256 = evidenceUncompared, "", report.SHA256
	}
	return report, nil
}

func readDeposit(ctx context.Context, archive *client.Client, info client.Info, isCompared bool) (*client.Deposit, error) {
	var options client.GetOptions
	if !isCompared {
		options.Length = 1
	}
	reader, err := archive.Get(ctx, info.Name, options)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if reader.Version != info.Version {
		return nil, errors.New("the document was overwritten before its evidence was read")
	}
	if !isCompared {
		return reader.ReadClaim()
	}
	_, deposit, err := reader.VerifyContents(io.Discard)
	return deposit, err
}
