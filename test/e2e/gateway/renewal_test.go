package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestGatewayOutlivesItsFirstCertificate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	writer := harness.InviteProfile(t, cluster, "writer")
	cluster.RunCommand("renew", writer.Path, "--lifetime", "1m").ExpectExitCode(0)
	expiredAt := time.Now().Add(time.Minute)
	gateway := harness.StartGateway(t, writer.Path)
	gateway.StoreObject(t, "/bucket", "")
	cluster.RunCommand("renew", writer.Path).ExpectExitCode(0)
	for time.Now().Before(expiredAt.Add(20 * time.Second)) { // A peer closes an expired connection within 15 s.
		gateway.StoreObject(t, "/bucket/key", "hello")
		gateway.RepeatRequest(http.MethodGet, "/bucket/key", "").ExpectBody(t, "hello")
		time.Sleep(time.Second)
	}
}

func TestGatewayPresentsARenewedTLSCertificate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	authority := testassert.RequireValue(identity.CreateAuthority())
	certificatePath, keyPath := filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	var address string
	for range 2 {
		credentials := testassert.RequireValue(authority.Issue(protocol.Caller{ID: identity.CreateID(), Role: protocol.RoleReader}, time.Now().Add(time.Hour)))
		testassert.RequireNoError(t, os.WriteFile(certificatePath, []byte(credentials.Certificate), 0o600))
		testassert.RequireNoError(t, os.WriteFile(keyPath, []byte(credentials.PrivateKey), 0o600))
		if address == "" {
			address = strings.TrimPrefix(harness.StartGateway(t, cluster.GetClientProfilePath(), "--tls-cert", certificatePath, "--tls-key", keyPath).Endpoint, "https://")
		}
		expected := testassert.RequireValue(tls.LoadX509KeyPair(certificatePath, keyPath)).Leaf
		cluster.WaitUntil("the gateway presents the certificate in its files", func(ctx context.Context) error {
			dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}} // The whole certificate is compared below.
			connection, err := dialer.DialContext(ctx, "tcp", address)
			if err != nil {
				return err
			}
			defer connection.Close()
			if !connection.(*tls.Conn).ConnectionState().PeerCertificates[0].Equal(expected) {
				return errors.New("it presents another one")
			}
			return nil
		})
	}
}
