package access

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"custody/client"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func startCollectionCluster(t *testing.T) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{GroupCount: 4, PausesRotation: true, Epoch: testcluster.Timeout})
}

func expectDenial(t *testing.T, cluster *testcluster.Cluster, profilePath string, arguments ...string) {
	t.Helper()
	output := cluster.RunCommand(append(arguments, "--json", "--profile", profilePath)...)
	if arguments[0] == "get" && slices.Contains(arguments, "-") { // Its stdout is the document.
		output.Stdout = output.Stderr
	}
	if output.ExitCode != 1 || output.GetErrorCode() != "denied" {
		t.Errorf("custody %q exited with %d, expected a denial: %s%s", arguments, output.ExitCode, output.Stdout, output.Stderr)
	}
}

func expectListing(t *testing.T, cluster *testcluster.Cluster, profilePath string, expected ...string) testcluster.Output {
	t.Helper()
	output := cluster.RunCommand("ls", "--json", "--profile", profilePath).ExpectExitCode(0)
	var names []string
	for _, row := range testcluster.ParseJSONLines[struct{ Name string }](output) {
		names = append(names, row.Name)
	}
	if slices.Sort(names); !slices.Equal(names, expected) {
		t.Errorf("%s lists %q, expected %q", filepath.Base(profilePath), names, expected)
	}
	return output
}

func TestEachProfileReachesOnlyItsCollections(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	unscoped, administrator, file := cluster.GetClientProfilePath(), cluster.GetAdminProfilePath(), harness.WriteInputFile(t, "file", "contents")
	cluster.PutDocuments(testcluster.Documents{"bucket/a": []byte("contents")})
	cluster.RunCommand("collection", "create", "bucket").ExpectExitCode(1)
	cluster.RunCommand("collection", "create", "Letters/1").ExpectExitCode(2)
	letters := harness.CreateCollection(t, cluster, "letters")
	harness.CreateCollection(t, cluster, "photos")
	if repeated := harness.CreateCollection(t, cluster, "letters"); repeated != letters {
		t.Errorf("the repeated creation reports %+v, expected %+v", repeated, letters)
	}
	cluster.RunCommand("invite", "--role", "reader", "--collection", "bucket", "--out", filepath.Join(t.TempDir(), "none")).ExpectExitCode(3)
	reader := harness.InviteToCollections(t, cluster, protocol.RoleReader, "letters").Path
	writer := harness.InviteToCollections(t, cluster, protocol.RoleWriter, "letters", "photos").Path
	for _, name := range []string{"letters/a", "photos/a"} {
		cluster.RunCommand("put", name, file, "--profile", writer).ExpectExitCode(0)
	}
	cluster.RunCommand("renew", reader).ExpectExitCode(0)
	if actual := cluster.RunCommand("get", "letters/a", "-", "--profile", reader).ExpectExitCode(0).Stdout; actual != "contents" {
		t.Errorf("the reader gets %q", actual)
	}
	for profilePath, names := range map[string][]string{reader: {"photos/a", "bucket/a", "photos/absent"}, writer: {"bucket/a"}, unscoped: {"letters/a"}} {
		for _, name := range names {
			for _, arguments := range [][]string{{"get", name, "-"}, {"stat", name}, {"put", name, file}, {"rm", name}, {"ls", name}, {"ls", strings.Split(name, "/")[0]}} {
				expectDenial(t, cluster, profilePath, arguments...)
			}
		}
	}
	expectListing(t, cluster, reader, "letters/a")
	expectListing(t, cluster, writer, "letters/a", "photos/a")
	expectListing(t, cluster, administrator, "bucket/a", "letters/a", "photos/a")
	harness.ExpectOutputText(t, expectListing(t, cluster, unscoped, "bucket/a").Stderr, "omits the collections", "letters", "photos")
	if rows := testcluster.ParseJSONLines[admin.Collection](cluster.RunCommand("collection", "list", "--json", "--profile", reader)); len(rows) != 1 ||
		rows[0].Name != "letters" || !rows[0].HasAccess {
		t.Errorf("the reader lists the collections %+v", rows)
	}

	directory := t.TempDir()
	cluster.RunCommand("export", "", directory).ExpectExitCode(0)
	harness.ExpectFileTree(t, directory, testcluster.Documents{"bucket/a": []byte("contents"), "letters/a": []byte("contents"), "photos/a": []byte("contents")})
	cluster.RunCommand("verify", "letters/", "--against", filepath.Join(directory, "letters")).ExpectExitCode(0)
	cluster.RunCommand("audit").ExpectExitCode(0)

	gateway := harness.StartGateway(t, reader)
	gateway.SendRequest("GET", "/letters/a", "").ExpectBody(t, "contents")
	gateway.SendRequest("HEAD", "/letters", "").ExpectResult(t, http.StatusOK, "")
	for _, path := range []string{"/photos/a", "/photos?list-type=2", "/bucket/a", "/bucket?list-type=2"} {
		gateway.SendRequest("GET", path, "").ExpectResult(t, http.StatusForbidden, "AccessDenied")
	}
	if buckets := gateway.SendRequest("GET", "/", "").Body; !strings.Contains(buckets, "letters") || strings.Contains(buckets, "photos") {
		t.Errorf("the buckets are %s", buckets)
	}
}

// The witnesses refuse the name by themselves, as they must for a client that has not learned of the collection.
func TestAStoreUnderTheArchivesKeyNeverShadowsACollection(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	item := protocol.StoreItem{Object: c.Client.GetObjectID("letters/a"), Size: 1}
	harness.CreateCollection(t, c.Cluster, "letters")
	writer := c.loadProfileCaller(c.GetClientProfilePath())
	bucket := writer.getReply(c.witnesses[0], controlPath, &protocol.GetView{}).(*protocol.View).Collections[0].Name
	item.Name = bucket.AppendSegment([]byte("segment"))
	if reply := writer.getReply(c.witnesses[0], groupPath, &protocol.PrepareStore{Items: []protocol.StoreItem{item}}).(*protocol.Prepared); reply.Codes[0] != protocol.CodeNameReserved {
		t.Errorf("the store has the code %s", reply.Codes[0])
	}
	writer.expectCode(c.witnesses[0], groupPath, &protocol.ListRecords{Prefix: bucket}, protocol.CodeDenied)
}

func TestTheDepositorOfACollectionAddsDocumentsAndReadsNone(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	harness.CreateCollection(t, cluster, "letters")
	depositor, directory := harness.InviteToCollections(t, cluster, protocol.RoleDepositor, "letters").Path, t.TempDir()
	files := testcluster.Documents{"a": []byte("first"), "caf\u00e9/b": []byte("second"), "empty": {}}
	harness.WriteFileTree(t, directory, files)
	for range 2 { // A repetition completes an interrupted import.
		cluster.RunCommand("import", directory, "letters", "--profile", depositor).ExpectExitCode(0)
	}
	for _, arguments := range [][]string{
		{"get", "letters/a", "-"}, {"stat", "letters/a"}, {"ls"}, {"ls", "letters/"}, {"rm", "letters/a"}, {"put", "letters/a", harness.WriteInputFile(t, "other", "other")},
	} {
		expectDenial(t, cluster, depositor, arguments...)
	}
	gateway := harness.StartGateway(t, depositor)
	gateway.StoreObject(t, "/letters/c", "third")
	upload := gateway.CreateUpload("/letters/d")
	etag := gateway.StoreObject(t, upload+"&partNumber=1", "fourth").Header.Get("ETag")
	completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
	gateway.SendRequest("POST", upload, completion).ExpectResult(t, http.StatusOK, "")
	gateway.SendRequest("GET", "/letters/c", "").ExpectResult(t, http.StatusForbidden, "AccessDenied")
	if text := testassert.RequireValue(os.ReadFile(depositor)); strings.Contains(string(text), "sealing_key =") || strings.Count(string(text), "private_key") != 1 {
		t.Error("the depositor's profile has the archive's key, or a private key beside that of its certificate")
	}
	exported := t.TempDir()
	cluster.RunCommand("export", "letters/", exported, "--profile", harness.InviteToCollections(t, cluster, protocol.RoleReader, "letters").Path).ExpectExitCode(0)
	files["c"], files["d"] = []byte("third"), []byte("fourth")
	harness.ExpectFileTree(t, exported, files)
}

func TestConcurrentCreationsAndAnEarlierKeyBackupKeepEveryCollection(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	backup, passphrase := filepath.Join(t.TempDir(), "keys.age"), harness.WriteInputFile(t, "passphrase", "correct horse battery")
	cluster.RunCommand("keys", "backup", "--out", backup, "--passphrase-file", passphrase).ExpectExitCode(0)
	otherProfilePath := harness.InviteProfile(t, cluster, "admin").Path
	var creations sync.WaitGroup
	for _, name := range []string{"letters", "photos", "maps", "maps"} {
		creations.Go(func() { cluster.RunCommand("collection", "create", name) })
	}
	creations.Wait()
	harness.SpreadOrders(cluster)
	if collections := cluster.Admin.ListCollections(); len(collections) != 3 {
		t.Fatalf("the collections are %+v, expected 3", collections)
	}
	documents := testcluster.Documents{"letters/a": []byte("1"), "photos/a": []byte("2"), "maps/a": []byte("3")}
	harness.PutWithClient(t, cluster.OpenClient(otherProfilePath, client.Options{}), documents)

	restored := t.TempDir()
	cluster.RunCommand("keys", "restore", "--in", backup, "--dir", restored, "--passphrase-file", passphrase).ExpectExitCode(0)
	harness.SpreadOrders(cluster)
	harness.ExpectWithClient(t, cluster.OpenClient(admin.Layout(restored).GetAdminProfilePath(), client.Options{}), documents)
}
