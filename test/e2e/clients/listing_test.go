package clients

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/network/session"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestClientListsUnusualNamesByAnyPrefix(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	documents := testcluster.Documents{}
	for _, name := range []string{
		"b/012345", "b/012350", "b/a", "b/a/", "b/a/1", "b/a//2", "b/a.txt", "b/a-a/1", "b/../x", "b/ Größe\n文書\x00", "b2/a",
		"c/" + strings.Repeat("k", client.MaxKeySize), "c/" + strings.Repeat("/", client.MaxKeySize),
	} {
		documents[name] = []byte(name)
	}
	cluster.PutDocuments(documents)
	cluster.ExpectDocuments(documents)
	testassert.RequireNoError(t, cluster.Client.CreateBucket(t.Context(), "b"))
	for _, prefix := range []string{"", "b", "b/", "b/0123", "b/a", "b/a/", "b/a//", "b/ Gr\xc3", "c///", "absent/"} {
		expected := slices.DeleteFunc(documents.ListNames(), func(name string) bool { return !strings.HasPrefix(name, prefix) })
		harness.ExpectListedNames(t, cluster.Client, client.ListOptions{Prefix: prefix}, expected...)
	}
	for prefix, expected := range map[string][]string{
		"b/a":  {"b/a", "b/a.txt", "directory b/a/", "directory b/a-a/"},
		"b/a/": {"b/a/", "b/a/1", "directory b/a//"},
	} {
		var names []string
		for entry, err := range cluster.Client.ListDirectory(t.Context(), prefix) {
			testassert.RequireNoError(t, err)
			if entry.IsDirectory {
				entry.Name = "directory " + entry.Name
			}
			names = append(names, entry.Name)
		}
		harness.ExpectSameNames(t, names, expected)
	}
}

func TestClientListsManyPages(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 2})
	// The long names also make batches reach the size limit of a command.
	documents := testcluster.GenerateDocuments("pages"+strings.Repeat("/d", 300), 1000, 10)
	cluster.PutDocuments(documents)
	harness.ExpectListedNames(t, cluster.Client, client.ListOptions{}, documents.ListNames()...)
}

func TestClientBuckets(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	archive, ctx := cluster.Client, t.Context()
	expectBuckets := func(expected string) {
		t.Helper()
		buckets, err := archive.ListBuckets(ctx)
		testassert.RequireNoError(t, err)
		var actual string
		for _, bucket := range buckets {
			actual += fmt.Sprintf("%s;", bucket.Name)
		}
		if actual != expected {
			t.Fatalf("buckets are %q, expected %q", actual, expected)
		}
	}
	_, err := archive.HeadBucket(ctx, "explicit")
	expectClientError(t, err, client.ErrNotFound)
	expectClientError(t, archive.DeleteBucket(ctx, "explicit"), client.ErrNotFound)
	testassert.RequireNoError(t, archive.CreateBucket(ctx, "explicit"))
	expectClientError(t, archive.CreateBucket(ctx, "explicit"), client.ErrBucketExists)
	cluster.PutDocuments(testcluster.Documents{"implicit/a/b": nil})
	expectBuckets("explicit;implicit;")

	expectClientError(t, archive.DeleteBucket(ctx, "implicit"), client.ErrBucketNotEmpty)
	_, err = archive.HeadBucket(ctx, "implicit")
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, archive.Delete(ctx, "implicit/a/b", client.DeleteOptions{}))
	expectBuckets("explicit;implicit;")
	testassert.RequireNoError(t, archive.DeleteBucket(ctx, "implicit"))
	expectBuckets("explicit;")
}

func TestKnownIssuePrefixWithinANameReadsItsWholeDirectory(t *testing.T) {
	t.Parallel()
	const documentCount, nameSize = 200, 900
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	documents := testcluster.Documents{"b/selected": nil}
	for index := range documentCount {
		documents[fmt.Sprint("b/", strings.Repeat("a", nameSize), index)] = nil
	}
	cluster.PutDocuments(documents)
	writer := testassert.RequireValue(profile.Load(cluster.GetClientProfilePath()))
	connection := testassert.RequireValue(session.Open(t.Context(), &writer.Membership, session.Options{CacheDirectory: t.TempDir()}))
	defer connection.Close()
	archive := testassert.RequireValue(client.NewFromSession(connection, writer.SealingKey, client.Options{}))
	defer archive.Close()
	harness.ExpectListedNames(t, archive, client.ListOptions{Prefix: "b/sel"}, "b/selected")
	var violation error
	if byteCount := connection.GetStatistics().ReceivedByteCount; byteCount >= documentCount*nameSize {
		violation = fmt.Errorf("the listing of one name has received %d bytes, expected fewer than the other names have", byteCount)
	}
	testassert.ExpectKnownIssue(t, violation)
}
