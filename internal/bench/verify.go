package bench

import (
	"context"
	"fmt"
	"time"

	"custody/internal/admin"
	"custody/internal/concurrency"
)

// readObjectsBack is the verify phase.
func (b *benchmark) readObjectsBack(ctx context.Context) error {
	if err := b.pauseLocalRotation(ctx); err != nil {
		return err
	}
	var counter operationCounter
	concurrency.VisitIndexes(ctx, b.objectCount, b.Concurrency, func(rank int) {
		if index := b.Shard.getIndex(rank); b.oracle.hasWrites(index) || b.Dataset.drawFraction(index, drawReadBack) < b.VerifyShare {
			b.measureOperation(time.Now(), func() (Verdict, error) { return b.readObject(ctx, index) }, &counter)
		}
	})
	b.result.ReadBack = *counter.takeOperations()
	return ctx.Err()
}

// auditArchive is the audit phase.
func (b *benchmark) auditArchive(ctx context.Context) error {
	if err := b.pauseLocalRotation(ctx); err != nil {
		return err
	}
	report, err := b.admin.AuditArchive(ctx, admin.AuditOptions{Shard: admin.Shard(b.Shard)})
	if err != nil {
		return err
	}
	b.result.Audit = &AuditResult{
		CheckedCount: report.CheckedCount, MissingCount: report.MissingCount + report.CorruptCount,
		DuplicateCount: report.DuplicateCount, OverdueCount: report.OverdueCount,
		UnreachablePeerCount: int64(report.UnreachablePeerCount), IncompleteGroupCount: int64(report.IncompleteGroupCount),
	}
	for _, finding := range report.Findings {
		b.result.addExample(Verdict("audit_"+finding.Kind), fmt.Sprintf("%s (object %s) on peer %s", finding.Name, finding.Object, finding.Peer))
	}
	return nil
}

// pauseLocalRotation frees the machine for the checks. The settings of another archive are its administrator's.
func (b *benchmark) pauseLocalRotation(ctx context.Context) error {
	if b.local == nil || b.admin.GetSettings().Rotation == admin.RotationPaused {
		return nil
	}
	return b.local.SetRotation(ctx, admin.RotationPaused)
}
