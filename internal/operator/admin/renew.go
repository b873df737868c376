package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/network/transport"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

var errAddressExpired = errors.New("it has been absent for so long that its address has expired: revoke it if it is gone for good")

// ErrRevoked is the refusal to renew a revoked profile. A revoked peer can be renewed, because its salvage needs a valid certificate.
var ErrRevoked = protocol.NewError(protocol.CodeDenied, "is revoked for good, so no peer would accept it: 'custody invite' creates a new profile")

// IsCredentialRevoked ignores the suspension of an administrator.
func (a *Admin) IsCredentialRevoked(credential Credential) bool {
	return readTable(a, func(table *directory.Table) bool { return table.Orders.IsCredentialRevoked(credential.getCaller()) })
}

// RenewalFailure names a peer that keeps its previous certificate.
type RenewalFailure struct {
	Peer  protocol.PeerID `json:"peer"`
	Cause string          `json:"cause"`
}

// RenewPeers gives every peer that is not retired a new certificate for its existing key.
// It reaches an expired peer only with Options.IgnoresExpiry.
func (a *Admin) RenewPeers(ctx context.Context, issuer *Issuer) (renewedCount int, failures []RenewalFailure, err error) {
	var mutex sync.Mutex
	var renewed []Credential
	err = concurrency.VisitItems(ctx, a.listUnretiredPeers(), peerConcurrency, func(ctx context.Context, _ int, id protocol.PeerID) error {
		credential, cause := a.renewPeer(ctx, issuer, id)
		mutex.Lock()
		defer mutex.Unlock()
		if cause != nil {
			failures = append(failures, RenewalFailure{Peer: id, Cause: cause.Error()})
		} else {
			renewed = append(renewed, credential)
		}
		return nil
	})
	return len(renewed), failures, errors.Join(err, issuer.recordRenewals(renewed...))
}

func (a *Admin) renewPeer(ctx context.Context, issuer *Issuer, peer protocol.PeerID) (Credential, error) {
	if record := a.getPeerRecord(peer); record.IsExpired() {
		return Credential{}, errAddressExpired
	}
	current, err := callPeer[*protocol.PeerCertificate](ctx, a, peer, &protocol.GetCertificate{})
	if err != nil {
		return Credential{}, err
	}
	certificate, err := issuer.renewCertificate(string(current.Certificate))
	if err != nil {
		return Credential{}, err
	}
	renewed := DescribeCredential(certificate, "")
	if renewed.ID != peer || !renewed.HasRole(protocol.RolePeer) {
		return Credential{}, protocol.NewError(protocol.CodeDenied, "peer %s sent the certificate of %s %s", peer, renewed.Role, renewed.ID)
	}
	_, err = callPeer[*protocol.Done](ctx, a, peer, &protocol.RenewCertificate{Certificate: []byte(certificate)})
	return renewed, err
}

// CheckStableContacts returns an error for each of the StableContacts at which a client would find no peer.
func (i *Issuer) CheckStableContacts(ctx context.Context) (failures []error) {
	subject, err := i.operator.LoadIdentity()
	if err != nil {
		return []error{err}
	}
	var mutex sync.Mutex
	transport.IdentifyStableContacts(ctx, subject, i.StableContacts, func(_ string, _ protocol.PeerID, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			failures = append(failures, err)
		}
	})
	return failures
}

func (i *Issuer) getRenewedExpiry(certificate string) time.Time {
	if current := DescribeCredential(certificate, "").Expiry; i.KeepsLaterExpiry && current.After(i.getExpiry()) {
		return current
	}
	return i.getExpiry()
}

func (i *Issuer) renewCertificate(certificate string) (string, error) {
	return i.authority.Renew(certificate, i.getRenewedExpiry(certificate))
}

func (i *Issuer) recordRenewals(renewed ...Credential) error {
	for _, credential := range renewed {
		if i.EarliestRenewedExpiry.IsZero() || credential.Expiry.Before(i.EarliestRenewedExpiry) {
			i.EarliestRenewedExpiry = credential.Expiry
		}
	}
	return i.Register.RecordCredentials(renewed...)
}

// RenewPath renews, in place, a client's profile or the data directory of a stopped peer. The certificate may have expired.
func (i *Issuer) RenewPath(path string) error {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case info.IsDir():
		err = i.renewDataDirectory(path)
	default:
		err = i.renewProfile(path)
	}
	if err != nil {
		return fmt.Errorf("renew %s: %w", path, err)
	}
	return nil
}

// renewProfile also replaces the contacts by current ones. It follows a symbolic link, so that the keys stay on the target's file system.
func (i *Issuer) renewProfile(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	renewed, err := i.ReadProfile(path)
	if err != nil {
		return err
	}
	if credential := DescribeCredential(renewed.Credentials.Certificate, ""); i.IsRevoked != nil && i.IsRevoked(credential) {
		return fmt.Errorf("%s %s %w", credential.Role, credential.ID, ErrRevoked)
	}
	if renewed.Credentials.Certificate, err = i.renewCertificate(renewed.Credentials.Certificate); err != nil {
		return err
	}
	if len(renewed.Collections) == 0 && !bytes.Equal(renewed.SealingKey, i.operator.SealingKey) || renewed.Archive.GroupCount != i.operator.Archive.GroupCount {
		return protocol.NewError(protocol.CodeInvalid, "its sealing_key or archive.group_count differs from the administrator's, so one of the two profiles is damaged")
	}
	renewed.LacksKeyCheck = renewed.LacksKeyCheck && i.operator.LacksKeyCheck
	if i.HasCurrentContacts {
		renewed.Contacts = i.Contacts
	}
	if i.StableContacts != nil {
		renewed.StableContacts = i.StableContacts
	}
	if err := renewed.Save(path); err != nil {
		return err
	}
	return i.recordRenewals(i.describeIssued(renewed.Credentials, ""))
}

func (i *Issuer) renewDataDirectory(path string) error {
	opened, err := datadir.Open(path)
	if err != nil {
		return err
	}
	certificate, err := i.renewCertificate(opened.Invitation.Credentials.Certificate)
	if err != nil {
		return err
	}
	locked, err := opened.Lock()
	if err != nil {
		return err
	}
	if err := errors.Join(locked.RenewCertificate(certificate), locked.Close()); err != nil {
		return err
	}
	return i.recordRenewals(DescribeCredential(certificate, ""))
}
