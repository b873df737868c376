package clients

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/network/session"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestUnreadableRecordHidesNoOtherDocument(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 20, 10))
	text := testassert.RequireValue(os.ReadFile(cluster.GetClientProfilePath()))
	text = regexp.MustCompile(`(?m)^sealing_key = .*`).ReplaceAll(text, fmt.Appendf(nil, "sealing_key = '%064d'", 1))
	cluster.RunCommand("get", "b/0", "-", "--profile", harness.WriteInputFile(t, "changed.toml", string(text))).ExpectExitCode(2)

	released := regexp.MustCompile(`(?m)^# sealing_key_check: .*`).ReplaceAll(text, nil)
	// An earlier release stores with any key, as this one does if the check matches the wrong key.
	wrong := testassert.RequireValue(profile.Parse(released))
	wrong.LacksKeyCheck = false
	output := cluster.RunCommand("put", "b/new", os.DevNull, "--json", "--profile", harness.WriteInputFile(t, "wrong.toml", string(testassert.RequireValue(wrong.Encode()))))
	id := testcluster.ParseJSON[struct {
		ObjectID string `json:"object_id"`
	}](output.ExpectExitCode(0)).ObjectID
	listing := cluster.RunCommand("ls", "--json").ExpectExitCode(4)
	if count := len(testcluster.ParseJSONLines[struct{}](listing)); count != 20 {
		t.Errorf("the listing has %d rows, expected 20", count)
	}
	harness.ExpectOutputText(t, listing.Stderr, "rm --object-id "+id)
	cluster.RunCommand("get", "b/0", "-", "--profile", writeUncheckedProfile(t, cluster.GetClientProfilePath(), func(*profile.Profile) {})).ExpectExitCode(0)
	cluster.RunCommand("rm", "--object-id", id).ExpectExitCode(0)
	cluster.RunCommand("ls").ExpectExitCode(0)
}

func TestCheckOfAnOldRecordAsksThePresentHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	listed := testassert.RequireValue(cluster.Client.StatRecord(t.Context(), "papers/0"))
	expectDamage := func(expected client.Code) {
		t.Helper()
		record := listed
		if cluster.Client.NewCopyChecker(t.Context()).CheckRecords([]*client.Record{&record}); record.Damage != expected {
			t.Errorf("the damage is %s, expected %s", record.Damage, expected)
		}
	}
	harness.RunOnPeerDirectory(cluster, cluster.GetPeer(listed.Holder), "leave").ExpectExitCode(0)
	expectDamage(client.CodeOK)
	cluster.GetHolder("papers/0").Kill()
	expectDamage(client.CodeHolderUnreachable)
}

// countingBody tells its size, and adds the bytes that it yields to a counter.
type countingBody struct {
	*io.SectionReader
	byteCount *atomic.Int64
}

func (b countingBody) Read(buffer []byte) (int, error) {
	count, err := b.SectionReader.Read(buffer)
	b.byteCount.Add(int64(count))
	return count, err
}

func TestBulkWriterKeepsItsBoundWhileCallbacksWait(t *testing.T) {
	t.Parallel()
	const totalSize, maxKeptSize, putterCount = 320 << 20, 128 << 20, 8
	for _, size := range []int64{512 << 10, 32 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			writer := harness.StartSmallCluster(t, false).Client.NewBulkWriter(t.Context())
			contents, resume := bytes.NewReader(make([]byte, size)), make(chan struct{})
			var readByteCount, nextIndex atomic.Int64
			var putters sync.WaitGroup
			for range putterCount {
				putters.Go(func() {
					for index := nextIndex.Add(1); index <= totalSize/size; index = nextIndex.Add(1) {
						body := countingBody{io.NewSectionReader(contents, 0, size), &readByteCount}
						writer.Put(fmt.Sprint("b/", index), body, client.PutOptions{}, func(_ client.Info, err error) {
							if <-resume; err != nil {
								t.Error(err)
							}
						})
					}
				})
			}
			for previous := int64(-1); readByteCount.Load() != previous; time.Sleep(3 * time.Second) {
				previous = readByteCount.Load()
			}
			if count, limit := readByteCount.Load(), int64(maxKeptSize+putterCount*(2<<20)); count > limit {
				t.Errorf("the writer took %d bytes before any callback returned, expected at most %d", count, limit)
			}
			close(resume)
			putters.Wait()
			writer.Flush()
		})
	}
}

func TestSharedDownloadResumesAfterMoreThanItsTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 4 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true, UsesProxy: true})
	documents := testcluster.GenerateDocuments("b", 1, 4e6)
	cluster.PutDocuments(documents)
	holder, archive := cluster.GetHolder("b/0"), cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: timeout})
	cluster.LimitUplink(holder, 200e3)
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			if contents, err := testcluster.ReadDocument(t.Context(), archive, "b/0", client.GetOptions{}); err != nil || !bytes.Equal(contents, documents["b/0"]) {
				t.Errorf("the read returned %d bytes and the error %v", len(contents), err)
			}
		})
	}
	time.Sleep(timeout + time.Second)
	cluster.RestartPeer(holder)
	cluster.LimitUplink(holder, 0)
	readers.Wait()
}

// writeUncheckedProfile returns the path of a changed copy of a profile, in the format of an earlier release.
func writeUncheckedProfile(t *testing.T, path string, change func(*profile.Profile)) string {
	copied := testassert.RequireValue(profile.Load(path))
	copied.LacksKeyCheck = true
	change(copied)
	return harness.WriteInputFile(t, "released.toml", string(testassert.RequireValue(copied.Encode())))
}

func TestProfileWithoutAKeyCheckIsComparedWithTheArchive(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 8, PausesRotation: true})
	intactPath := writeUncheckedProfile(t, harness.InviteProfile(t, cluster, "depositor").Path, func(*profile.Profile) {})
	cluster.RunCommand("put", "b/0", os.DevNull, "--profile", intactPath).ExpectExitCode(0)
	cluster.RunCommand("get", "b/0", "-", "--profile", intactPath).ExpectExitCode(0)
	cluster.RunCommand("stat", "b/1", "--profile", intactPath).ExpectExitCode(3)
	for cause, change := range map[string]func(*profile.Profile){
		"sealing_key opens none": func(changed *profile.Profile) { changed.SealingKey[0]++ },
		"group_count is 7":       func(changed *profile.Profile) { changed.Archive.GroupCount-- },
		"group_count is 9":       func(changed *profile.Profile) { changed.Archive.GroupCount++ },
	} {
		path := writeUncheckedProfile(t, cluster.GetClientProfilePath(), change)
		for _, arguments := range [][]string{{"stat", "b/0"}, {"get", "b/0", "-"}, {"put", "b/1", os.DevNull}, {"ls", "b/"}, {"gateway", "--listen", "127.0.0.1:0"}} {
			harness.ExpectOutputText(t, cluster.RunCommand(append(arguments, "--profile", path)...).ExpectExitCode(2).Stderr, cause)
		}
		cluster.RunCommand("renew", path).ExpectExitCode(2)
	}

	for _, command := range []string{"status", "audit"} {
		path := writeUncheckedProfile(t, cluster.GetAdminProfilePath(), func(changed *profile.Profile) { changed.Archive.GroupCount-- })
		harness.ExpectOutputText(t, cluster.RunCommand(command, "--profile", path).ExpectExitCode(2).Stderr, "group_count is 7")
	}

	// Only an administrator whose own key is confirmed adds the check.
	invitedPath := filepath.Join(t.TempDir(), "reader.toml")
	adminPath := writeUncheckedProfile(t, cluster.GetAdminProfilePath(), func(changed *profile.Profile) { changed.SealingKey[0]++ })
	cluster.RunCommand("invite", "--role", "reader", "--out", invitedPath, "--profile", adminPath, "--ca-key", cluster.GetAuthorityPath()).ExpectExitCode(2)
	offlineIssuer := testassert.RequireValue(admin.LoadIssuer(testassert.RequireValue(profile.Load(adminPath)), cluster.GetAuthorityPath()))
	testassert.RequireValue(offlineIssuer.InviteClient(invitedPath, protocol.RoleReader))
	cluster.RunCommand("stat", "b/0", "--profile", invitedPath).ExpectExitCode(2)
	adminPath = writeUncheckedProfile(t, cluster.GetAdminProfilePath(), func(*profile.Profile) {})
	cluster.WaitUntil("renew adds the check", func(context.Context) error {
		output := cluster.RunCommand("renew", intactPath, "--profile", adminPath, "--ca-key", cluster.GetAuthorityPath()).ExpectExitCode(0)
		if testassert.RequireValue(profile.Load(intactPath)).LacksKeyCheck {
			return errors.New(output.Stderr)
		}
		return nil
	})
}

func TestKnownIssueWrongKeyWithADocumentAnswersNotFound(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	path := writeUncheckedProfile(t, cluster.GetClientProfilePath(), func(changed *profile.Profile) { changed.SealingKey[0]++ })
	cluster.RunCommand("put", "b/first", os.DevNull, "--profile", path).ExpectExitCode(0)
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 1, 10))
	var violation error
	if output := cluster.RunCommand("stat", "b/0", "--profile", path); output.ExitCode == 3 {
		violation = fmt.Errorf("a stored document is reported as absent: %s", output.Stderr)
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestProfileCheckAsksFewGroupsWhileRepliesAreLate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 512, PausesRotation: true, UsesProxy: true, Weight: 16})
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 2000, 10))
	unchecked := testassert.RequireValue(profile.Load(writeUncheckedProfile(t, cluster.GetClientProfilePath(), func(*profile.Profile) {})))
	connection := testassert.RequireValue(session.OpenWithOptions(t.Context(), &unchecked.Membership, session.Options{CacheDirectory: t.TempDir()}))
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	previousByteCount := connection.GetStatistics().ReceivedByteCount
	cluster.CutOffClients()
	time.AfterFunc(time.Second, cluster.Heal)
	testassert.RequireNoError(t, connection.VerifyProfile(ctx, unchecked))
	time.Sleep(time.Second) // The replies to cancelled requests arrive meanwhile.
	if byteCount := connection.GetStatistics().ReceivedByteCount - previousByteCount; byteCount > 60_000 {
		t.Errorf("the check received %d bytes, expected at most 60,000", byteCount)
	}

	unchecked.LacksKeyCheck = true
	cluster.CutOffClients()
	testassert.RequireNoError(t, connection.VerifyProfile(ctx, unchecked))
}
