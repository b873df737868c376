package clients

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/network/session"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// listWithNewSession returns the damage by name, and the number of groups that the client has asked itself.
func listWithNewSession(t *testing.T, cluster *testcluster.Cluster, timeout time.Duration, options client.ListOptions) (damages map[string]client.Code, askedCount int, err error) {
	t.Helper()
	loaded := testassert.RequireValue(profile.Load(cluster.GetClientProfilePath()))
	connection := testassert.RequireValue(session.Open(t.Context(), &loaded.Membership, session.Options{CacheDirectory: t.TempDir()}))
	defer connection.Close()
	archive := testassert.RequireValue(client.NewFromSession(connection, loaded.SealingKey, client.Options{Timeout: timeout}))
	defer archive.Close()
	damages = map[string]client.Code{}
	for record, listErr := range archive.List(t.Context(), options) {
		if _, isRepeated := damages[record.Name]; isRepeated {
			t.Errorf("%s is listed twice", record.Name)
		} else if err = listErr; err == nil {
			damages[record.Name] = record.Damage
		}
	}
	for _, group := range connection.GetArchive().ListGroupIDs() {
		if connection.GetApplied(group) != 0 {
			askedCount++
		}
	}
	return damages, askedCount, err
}

func TestGatherersListForAClientWhichClassifiesEachFaultItself(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: protocol.MinGatherTargetCount, PausesRotation: true})
	documents := testcluster.GenerateDocuments("letters/1921", 25, 10)
	maps.Copy(documents, testcluster.Documents{"letters/1922/a/b": nil, "letters/192.txt": nil})
	cluster.PutDocuments(documents)
	cluster.PutDocuments(testcluster.GenerateDocuments("letters/1930", 10, 10))
	options, expected := client.ListOptions{Prefix: "letters/192", ContinueOnError: true}, map[string]client.Code{}
	for name := range documents {
		expected[name] = client.CodeOK
	}
	cluster.WaitUntil("a listing asks no group itself", func(context.Context) error {
		damages, askedCount, err := listWithNewSession(t, cluster, testcluster.Timeout, options)
		testassert.RequireNoError(t, err)
		harness.ExpectSameNames(t, slices.Collect(maps.Keys(damages)), documents.ListNames())
		if askedCount > 0 || !maps.Equal(damages, expected) {
			return fmt.Errorf("it has asked %d, and found the damage %v", askedCount, damages)
		}
		return nil
	})

	holder, heldNames := harness.FindLargestHolder(cluster, documents)
	holder.Kill()
	for _, name := range heldNames {
		expected[name] = client.CodeHolderUnreachable
	}
	cluster.WaitUntil("a listing names the documents of the killed holder", func(context.Context) error {
		damages, _, err := listWithNewSession(t, cluster, testcluster.Timeout, options)
		testassert.RequireNoError(t, err)
		if slices.ContainsFunc(heldNames, func(name string) bool { return damages[name] == client.CodeOK }) {
			t.Fatalf("the damage is %v, expected some for each of %q", damages, heldNames)
		}
		if !maps.Equal(damages, expected) {
			return fmt.Errorf("the damage is %v, expected %v", damages, expected)
		}
		return nil
	})

	cluster.StartPeer(holder)
	stoppedName := "letters/192.txt"
	harness.KillEachPeer(cluster.GetWitnesses(cluster.Client.GetGroup(stoppedName)))
	options.RecordsOnly = true
	cluster.WaitUntil("an incomplete listing has the documents of other groups", func(context.Context) error {
		damages, _, err := listWithNewSession(t, cluster, 2*time.Second, options)
		if _, isListed := damages[stoppedName]; isListed || err == nil {
			t.Fatalf("the listing has %v and the error %v, expected an error instead of %s", damages, err, stoppedName)
		}
		if len(damages) == 0 {
			return err
		}
		return nil
	})
}
