package directory

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// testAuthority is an archive whose orders need certificates.
type testAuthority struct {
	authority *identity.Authority
	signer    Signer
	archive   Archive
}

func createTestAuthority() *testAuthority {
	a := &testAuthority{authority: testassert.RequireValue(identity.CreateAuthority()), archive: testArchive}
	a.signer = Signer{Kind: protocol.SignerAuthority, Key: a.authority.GetKey()}
	a.archive.AuthorityKey = identity.Credentials{Authority: a.authority.GetCertificate()}.GetAuthorityKey()
	return a
}

func (a *testAuthority) createSigner(t testing.TB, id protocol.PeerID, role protocol.Role) Signer {
	credentials := testassert.RequireValue(a.authority.Issue(protocol.Caller{ID: id, Role: role}, time.Unix(1e9, 0)))
	certificate, key, err := credentials.ParseKeyPair()
	testassert.RequireNoError(t, err)
	return Signer{Kind: protocol.SignerAdministrator, Key: key, Administrator: id, Certificate: certificate}
}

func TestOrderNeedsTheCertificateOfItsAdministrator(t *testing.T) {
	a := createTestAuthority()
	valid := a.createSigner(t, 1, protocol.RoleAdministrator)
	otherID, falseAuthority := valid, Signer{Kind: protocol.SignerAuthority, Key: valid.Key}
	otherID.Administrator = 2
	for _, signer := range []Signer{
		otherID, falseAuthority, {Kind: protocol.SignerAuthority, Key: orderKey},
		a.createSigner(t, 1, protocol.RoleWriter), createTestAuthority().createSigner(t, 1, protocol.RoleAdministrator),
	} {
		_, err := NewTable(a.archive).MergeOrder(signer.SignOrder(protocol.Order{Kind: protocol.OrderAlert}))
		testassert.RequireCode(t, err, protocol.CodeDenied)
	}
	testassert.RequireValue(NewTable(a.archive).MergeOrder(valid.SignOrder(protocol.Order{Kind: protocol.OrderAlert})))
}

func TestOnlyEarlierOrdersOfARevokedAdministratorStand(t *testing.T) {
	a := createTestAuthority()
	stolen, remaining := a.createSigner(t, 101, protocol.RoleAdministrator), a.createSigner(t, 102, protocol.RoleAdministrator)
	newOrder := func(kind protocol.OrderKind, ids ...protocol.PeerID) protocol.Order {
		return protocol.Order{Serial: 5, Kind: kind, Peers: ids}
	}
	entries := protocol.DirectoryEntries{Peers: []protocol.PeerRecord{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}, Orders: []protocol.SignedOrder{
		stolen.SignOrder(newOrder(protocol.OrderRevoke, 102, 1)), SignOrder(orderKey, newOrder(protocol.OrderAlert, 2)),
	}}
	expected := NewTable(a.archive)
	testassert.RequireNoError(t, expected.mergeEntries(&entries))
	revocation := newOrder(protocol.OrderRevoke, 101)
	revocation.UpheldOrders = expected.Orders.ListUpheldOrders(revocation.Peers)
	entries.Orders = append(entries.Orders, a.signer.SignOrder(revocation), remaining.SignOrder(newOrder(protocol.OrderDrain, 3)))
	testassert.RequireNoError(t, expected.mergeEntries(&entries))
	for _, backdated := range []protocol.SignedOrder{stolen.SignOrder(newOrder(protocol.OrderRevoke, 4)), SignOrder(orderKey, newOrder(protocol.OrderAlert, 4))} {
		_, err := expected.MergeOrder(backdated)
		testassert.RequireCode(t, err, protocol.CodeDenied)
		entries.Orders = append(entries.Orders, backdated)
	}

	random := rand.New(rand.NewPCG(1, 1))
	for range 50 {
		random.Shuffle(len(entries.Orders), func(left, right int) {
			entries.Orders[left], entries.Orders[right] = entries.Orders[right], entries.Orders[left]
		})
		merged, reloaded := NewTable(a.archive), NewTable(a.archive)
		testassert.RequireNoError(t, merged.mergeEntries(&entries))
		testassert.RequireNoError(t, reloaded.MergeEncoded(merged.Encode()))
		for _, table := range []*Table{merged, reloaded} {
			conditions := []bool{
				table.GetDigest() == expected.GetDigest(), table.Peers.GetEligibleCount() == 1,
				table.Orders.IsRevoked(1), table.Peers.IsAlerted(2), table.Orders.IsDraining(3), table.Peers.IsEligible(4),
				table.Orders.IsCallerRevoked(protocol.Caller{ID: 101, Role: protocol.RoleAdministrator}),
				!table.Orders.IsCallerRevoked(protocol.Caller{ID: 102, Role: protocol.RoleAdministrator}),
			}
			if slices.Contains(conditions, false) {
				t.Fatalf("conditions are %v, expected all to hold in any order of arrival", conditions)
			}
		}
	}
}

func TestSettingsOrdersWithDifferentKeysBothApply(t *testing.T) {
	table := NewTable(testArchive)
	for _, order := range []protocol.Order{
		{Serial: 3, Kind: protocol.OrderSettings, RotationPaused: true, KeptSettings: protocol.SettingEpoch},
		{Serial: 2, Kind: protocol.OrderSettings, Epoch: time.Hour, KeptSettings: protocol.SettingRotation},
		{Serial: 1, Kind: protocol.OrderSettings, Epoch: time.Second},
	} {
		testassert.RequireValue(table.MergeOrder(SignOrder(orderKey, order)))
	}
	if expected := (Settings{Epoch: time.Hour, RotationPaused: true}); table.Orders.GetSettings() != expected {
		t.Errorf("settings are %+v, expected %+v", table.Orders.GetSettings(), expected)
	}
}

// revokeRandomIDs merges orders of 600 IDs, which is one hour of churn at full scale.
func revokeRandomIDs(table *Table, signer Signer, random *rand.Rand, orderCount int) {
	for range orderCount {
		ids := make([]protocol.PeerID, 600)
		for index := range ids {
			ids[index] = protocol.PeerID(random.Uint64())
		}
		testassert.RequireValue(table.MergeOrder(signer.SignOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: ids})))
	}
}

func TestRevokedSetIsExact(t *testing.T) {
	const orderCount = 50
	table := NewTable(testArchive)
	revokeRandomIDs(table, Signer{Key: orderKey}, rand.New(rand.NewPCG(1, 1)), orderCount)
	random := rand.New(rand.NewPCG(1, 1))
	for range 600 * orderCount {
		// The second ID has the same bucket and tag.
		id := protocol.PeerID(random.Uint64())
		signed, isRevoked := table.Orders.GetRevocation(id)
		if !isRevoked || table.Orders.IsRevoked(id^1<<63) || !slices.Contains(testassert.RequireValue(decodeOrder(signed)).Peers, id) {
			t.Fatalf("wrong answer or order for %s", id)
		}
	}
}

func BenchmarkYearOfRevocations(b *testing.B) {
	const hourCount = 365 * 24
	getHeapSize := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	a, random := createTestAuthority(), rand.New(rand.NewPCG(1, 1))
	table, initialSize := NewTable(a.archive), getHeapSize()
	revokeRandomIDs(table, a.createSigner(b, 1, protocol.RoleAdministrator), random, hourCount)
	for b.Loop() {
		table.Orders.IsRevoked(protocol.PeerID(random.Uint64()))
	}
	b.ReportMetric((getHeapSize()-initialSize)/(600*hourCount), "heap-bytes/ID")
	b.ReportMetric(float64(len(table.Encode()))/(600*hourCount), "file-bytes/ID")
}

func TestOrdersOfOneAdministratorShareItsCertificate(t *testing.T) {
	a := createTestAuthority()
	table, signer := NewTable(a.archive), a.createSigner(t, 1, protocol.RoleAdministrator)
	for id := range protocol.PeerID(2) {
		signed := signer.SignOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{id + 2}})
		signed.Certificate = slices.Clone(signed.Certificate)
		testassert.RequireValue(table.MergeOrder(signed))
		t.Logf("body, signature and certificate have %d, %d and %d bytes", len(signed.Body), len(signed.Signature), len(signed.Certificate))
	}
	if &table.Orders.stored[0].signed.Certificate[0] != &table.Orders.stored[1].signed.Certificate[0] {
		t.Error("the table has two copies of the certificate, expected one")
	}
}
