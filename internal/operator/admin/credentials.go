package admin

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// maxCredentialsPerOrder keeps an order below directory.MaxOrderSize, also with the longest names.
const maxCredentialsPerOrder = 500

// CredentialStatus is a row of ListCredentials.
type CredentialStatus struct {
	Credential
	IsRevoked   bool     `json:"is_revoked"`
	Collections []string `json:"collections,omitempty"` // The names of Scope.
}

// ListCredentials returns the credentials of the local register, and those that any administrator has published.
func (a *Admin) ListCredentials() ([]CredentialStatus, error) {
	local, published, err := a.readCredentials()
	if err != nil {
		return nil, err
	}
	return readTable(a, func(table *directory.Table) (statuses []CredentialStatus) {
		for _, credential := range mergeCredentials(append(local, published...)) {
			status := CredentialStatus{Credential: credential, IsRevoked: table.Orders.IsCredentialRevoked(credential.getCaller())}
			for _, id := range credential.Scope.ListCollections() {
				status.Collections = append(status.Collections, a.getCollectionName(table.Orders.GetCollections().FindByID(id)))
			}
			status.SealedGrantKey = ""
			statuses = append(statuses, status)
		}
		return statuses
	}), nil
}

// PublishCredentials stores the clients of the local register in the archive, sealed for the administrators, so that
// they can be revoked after this machine is lost. It omits peers: the directory has their IDs, and their names stay local.
func (a *Admin) PublishCredentials(ctx context.Context) error {
	local, published, err := a.readCredentials()
	if err != nil {
		return err
	}
	known := map[protocol.PeerID]Credential{}
	for _, credential := range mergeCredentials(published) {
		known[credential.ID] = credential
	}
	unpublished := slices.DeleteFunc(local, func(credential Credential) bool {
		addsGrantKey := credential.SealedGrantKey != "" && known[credential.ID].SealedGrantKey == ""
		return credential.HasRole(protocol.RolePeer) || !credential.Expiry.After(known[credential.ID].Expiry) && !addsGrantKey
	})
	sealer, err := a.createCredentialSealer()
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(unpublished, maxCredentialsPerOrder) {
		plaintext, err := json.Marshal(batch)
		if err == nil {
			err = a.publishOrder(ctx, protocol.Order{Kind: protocol.OrderCredentials, SealedCredentials: sealer.Seal(nil, nil, plaintext, nil)})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readCredentials skips an order that it cannot open, which could otherwise prevent the revocation of its signer.
func (a *Admin) readCredentials() (local, published []Credential, err error) {
	sealer, err := a.createCredentialSealer()
	if err != nil {
		return nil, nil, err
	}
	for _, order := range readTable(a, func(table *directory.Table) []protocol.Order {
		return table.Orders.ListOrders(protocol.OrderCredentials)
	}) {
		var batch []Credential
		if plaintext, err := sealer.Open(nil, nil, order.SealedCredentials, nil); err == nil && json.Unmarshal(plaintext, &batch) == nil {
			published = append(published, batch...)
		}
	}
	local, err = a.register.ListCredentials()
	return local, published, err
}

// createCredentialSealer derives its key from the order key, which only administrators have.
func (a *Admin) createCredentialSealer() (cipher.AEAD, error) {
	orderKey, err := a.profile.GetOrderSigningKey()
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, orderKey.Seed(), nil, "custody credentials v1", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
