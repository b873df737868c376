package clients

import (
	"path/filepath"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestDepositorAddsDocumentsButReplacesAndDeletesNone(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	const name = "deposits/letter"
	profilePath := filepath.Join(t.TempDir(), "depositor.toml")
	cluster.RunCommand("invite", "--role", "depositor", "--out", profilePath).ExpectExitCode(0)
	depositor, ctx := cluster.OpenClient(profilePath, client.Options{}), t.Context()
	deposit := func(text string, options client.PutOptions) (client.Info, error) {
		return harness.PutText(ctx, depositor, name, text, options)
	}

	first, err := deposit("original", client.PutOptions{Token: client.NewKeyedToken("key")})
	testassert.RequireNoError(t, err)
	_, err = deposit("replacement", client.PutOptions{})
	expectOnlyClass(t, "an overwrite", err, client.ErrDenied)
	_, err = deposit("replacement", client.PutOptions{Precondition: client.RequireVersion(first.Version)})
	expectOnlyClass(t, "an overwrite of the current version", err, client.ErrDenied)
	_, err = deposit("original", client.PutOptions{Precondition: client.RequireAbsence()})
	expectOnlyClass(t, "a store that requires absence", err, client.ErrPreconditionFailed)
	expectOnlyClass(t, "a delete", depositor.Delete(ctx, name, client.DeleteOptions{}), client.ErrDenied)
	for description, options := range map[string]client.PutOptions{
		"identical contents": {},
		"a repeated request": {Token: client.NewKeyedToken("key"), Precondition: client.RequireAbsence()},
	} {
		if info, err := deposit("original", options); err != nil || info.Version != first.Version {
			t.Errorf("%s: version is %d with error %v, expected %d", description, info.Version, err, first.Version)
		}
	}
	cluster.ExpectDocuments(testcluster.Documents{name: []byte("original")})

	cluster.GetHolder(name).Kill()
	_, err = deposit("original", client.PutOptions{})
	expectOnlyClass(t, "the contents of an unreadable document", err, client.ErrRefused)
}
