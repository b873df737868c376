package testcluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/procfs"

	"custody/internal/bench/testbed"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// WaitUntil repeats check until it returns nil. After Timeout it fails the test with condition and the last error.
func WaitUntil(t testing.TB, condition string, check func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	if err := testbed.WaitUntil(ctx, func() error { return check(ctx) }); err != nil {
		t.Fatalf("waiting until %s: %v", condition, err)
	}
}

// WaitUntil is the function of the same name for the cluster's test.
func (c *Cluster) WaitUntil(condition string, check func(context.Context) error) {
	c.t.Helper()
	WaitUntil(c.t, condition, check)
}

// WaitForStoppedProcess waits until each thread of a child process is stopped or has exited.
// The kernel delivers SIGSTOP to one thread, and the others keep answering requests until that one is scheduled.
func (c *Cluster) WaitForStoppedProcess(processID int) {
	c.t.Helper()
	const stateStopped, stateZombie = "T", "Z"
	c.WaitUntil(fmt.Sprintf("process %d is stopped", processID), func(context.Context) error {
		threads, err := procfs.AllThreads(processID)
		if err != nil {
			return err
		}
		for _, thread := range threads {
			stat, err := thread.Stat()
			if err != nil {
				return err
			}
			if stat.State != stateStopped && stat.State != stateZombie {
				return fmt.Errorf("thread %d has state %s", thread.PID, stat.State)
			}
		}
		return nil
	})
}

// WaitForGroup waits until a group answers with a majority, and returns its status with holders and transfers.
func (c *Cluster) WaitForGroup(id protocol.GroupID) (group admin.Group, status *protocol.GroupStatus) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("group %d answers", id), func(ctx context.Context) (err error) {
		group, status, err = c.Admin.GetGroupStatus(ctx, id, protocol.GetGroupStatus{IncludeHolders: true, IncludeTransfers: true})
		return err
	})
	return group, status
}

// WaitForSurvey waits until isSatisfied accepts a survey of all groups and peers, and returns that survey.
func (c *Cluster) WaitForSurvey(condition string, isSatisfied func(*admin.Survey) bool) (survey *admin.Survey) {
	c.t.Helper()
	c.WaitUntil(condition, func(ctx context.Context) (err error) {
		if survey, err = c.Admin.SurveyArchive(ctx); err == nil && !isSatisfied(survey) {
			return fmt.Errorf("status is %+v", survey.Status)
		}
		return err
	})
	return survey
}

// WaitForFullStrength waits until every group has its configured number of reachable voters.
func (c *Cluster) WaitForFullStrength() {
	c.t.Helper()
	c.WaitForSurvey("every group is at full strength", func(survey *admin.Survey) bool {
		return survey.Status.GroupsWithoutMajority == 0 && survey.Status.DegradedGroupCount == 0
	})
}

// WaitForProtection waits until every document survives any one holder, and its parity is dispersed.
func (c *Cluster) WaitForProtection() {
	c.t.Helper()
	c.WaitForSurvey("parity protects every document", func(survey *admin.Survey) bool {
		return survey.Status.GroupsWithoutMajority == 0 && survey.Status.ObjectCount > 0 && survey.Status.UnprotectedCount+survey.Status.UndispersedCount == 0
	})
}

// WaitForDispersal waits until the parity of every confirmed write has left its encoder.
func (c *Cluster) WaitForDispersal() {
	c.t.Helper()
	for _, id := range c.Admin.GetArchive().ListGroupIDs() {
		c.WaitUntil(fmt.Sprintf("group %d has dispersed its parity", id), func(ctx context.Context) error {
			_, status, err := c.Admin.GetGroupStatus(ctx, id, protocol.GetGroupStatus{})
			if err == nil && status.Parity.UndispersedCount > 0 {
				err = fmt.Errorf("%d documents are undispersed", status.Parity.UndispersedCount)
			}
			return err
		})
	}
}

// WaitForHandoffs waits until the epoch of each named document has grown by at least count.
func (c *Cluster) WaitForHandoffs(count uint64, names ...string) {
	c.t.Helper()
	expectedEpochs := map[string]uint64{}
	for _, name := range names {
		expectedEpochs[name] = c.StatDocument(name).Epoch + count
	}
	for name, expected := range expectedEpochs {
		c.WaitUntil(fmt.Sprintf("%s reaches epoch %d", name, expected), func(ctx context.Context) error {
			record, err := c.Client.StatRecord(ctx, name)
			if err == nil && record.Epoch < expected {
				return fmt.Errorf("it has epoch %d on peer %s", record.Epoch, record.Holder)
			}
			return err
		})
	}
}

// WaitForSingleCopies pauses rotation, and waits until there are objectCount documents, no transfer is pending,
// and the files of all peers hold exactly the recorded copies. Peers in ignored, and their records, are not compared.
func (c *Cluster) WaitForSingleCopies(objectCount int, ignored ...*Peer) {
	c.t.Helper()
	c.PauseRotation(ignored...)
	c.WaitUntil("the disks hold exactly the recorded copies", func(ctx context.Context) error {
		transfers, _, err := c.Admin.ListTransfers(ctx)
		if err != nil {
			return err
		}
		if len(transfers) > 0 {
			return fmt.Errorf("%d transfers are pending, such as %+v", len(transfers), transfers[0])
		}
		recorded, err := c.ListRecordedCopies(ctx, c.Admin.GetArchive().ListGroupIDs())
		if err != nil {
			return err
		}
		documents := maps.Clone(recorded)
		maps.DeleteFunc(documents, func(element testbed.Copy, _ bool) bool { return element.Object.IsParity() })
		if len(documents) != objectCount {
			c.t.Fatalf("the witnesses record %d documents, expected %d", len(documents), objectCount)
		}
		return compareWithDisks(recorded, c.GetPeers(), ignored)
	})
}

func compareWithDisks(recorded testbed.CopySet, peers, ignored []*Peer) error {
	isIgnored := map[protocol.PeerID]bool{}
	for _, peer := range ignored {
		isIgnored[peer.ID] = true
	}
	maps.DeleteFunc(recorded, func(element testbed.Copy, _ bool) bool { return isIgnored[element.Peer] })
	stored, err := testbed.ScanDisks(slices.DeleteFunc(peers, func(peer *Peer) bool { return isIgnored[peer.ID] })...)
	if err != nil {
		return err
	}
	missing, spare := recorded.Subtract(stored), stored.Subtract(recorded)
	for example := range missing {
		return fmt.Errorf("%d copies are missing and %d are spare; missing is %s", len(missing), len(spare), example)
	}
	for example := range spare {
		return fmt.Errorf("%d copies are spare, such as %s", len(spare), example)
	}
	return nil
}
