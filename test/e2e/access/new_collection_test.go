package access

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
)

// Each call meets its own new collection, which the running client has had no time to learn of.
func TestRunningClientReportsNoDocumentOfANewCollectionAsAbsent(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	running, inputPath := cluster.OpenClient(cluster.GetAdminProfilePath(), client.Options{}), harness.WriteInputFile(t, "a", "contents")
	token := client.NewToken()
	for bucket, findDocument := range map[string]func(ctx context.Context, bucket string) error{
		"get": func(ctx context.Context, bucket string) error {
			reader, err := running.Get(ctx, bucket+"/a", client.GetOptions{})
			if err == nil {
				err = reader.Close()
			}
			return err
		},
		"stat": func(ctx context.Context, bucket string) error {
			_, err := running.StatRecord(ctx, bucket+"/a")
			return err
		},
		"list": func(ctx context.Context, bucket string) error {
			for _, err := range running.List(ctx, client.ListOptions{Prefix: bucket + "/"}) {
				return err
			}
			return errors.New("the listing is empty")
		},
		"buckets": func(ctx context.Context, bucket string) error {
			buckets, err := running.ListBuckets(ctx)
			if err == nil && !slices.Contains(buckets, client.Bucket{Name: bucket}) {
				return fmt.Errorf("the buckets are %v", buckets)
			}
			return err
		},
		"delete": func(ctx context.Context, bucket string) error {
			err := running.Delete(ctx, bucket+"/a", client.DeleteOptions{IgnoreAbsence: true, Token: token})
			if err == nil && cluster.RunCommand("stat", bucket+"/a").ExitCode != 3 {
				return errors.New("the delete has succeeded, and the document exists")
			}
			return err
		},
	} {
		harness.CreateCollection(t, cluster, bucket)
		cluster.RunCommand("put", bucket+"/a", inputPath).ExpectExitCode(0)
		err := findDocument(t.Context(), bucket)
		if errors.Is(err, client.ErrRefused) {
			err = findDocument(t.Context(), bucket)
		}
		if err != nil {
			t.Errorf("%s has failed with %v, expected success after at most one refusal", bucket, err)
		}
	}
	_, err := running.StatRecord(t.Context(), "plain/a")
	testassert.RequireErrorIs(t, err, client.ErrNotFound)
}
