package operator

import "testing"

// The group decides about the former copy only once the verification of the recorded one is overdue.
func TestSalvageWaitsForTheDecisionAboutAFormerCopy(t *testing.T) {
	t.Parallel()
	cluster, former := startWithFormerHolder(t)
	cluster.RunCommand("settings", "set", "rebuild_after=default").ExpectExitCode(0)
	cluster.RunCommand("revoke", "--force", former.ID.String()).ExpectExitCode(0)
	cluster.GetHolder("papers/a").Kill()
	cluster.StartPeer(former)
	cluster.RunCommand("salvage", former.ID.String()).ExpectExitCode(0)
}
