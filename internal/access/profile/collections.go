package profile

import (
	"errors"
	"fmt"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// Collection is the stored form of a sealing.Keyring. Later generations arrive as grants, and never change it.
type Collection struct {
	ID          protocol.CollectionID `toml:"id"`
	Name        string                `toml:"name"`
	NamingKey   Key                   `toml:"naming_key"`
	Generations []Generation          `toml:"generations"`
}

// Generation is the stored form of a sealing.GenerationKey.
type Generation struct {
	Generation    protocol.KeyGeneration `toml:"generation"`
	AttributesKey Key                    `toml:"attributes_key"`
	PublicKey     Key                    `toml:"public_key,omitempty"`
	PrivateKey    Key                    `toml:"private_key,omitempty"`
}

// AddKeyring gives the profile the keys of a collection.
func (p *Profile) AddKeyring(keyring *sealing.Keyring) {
	stored := Collection{ID: keyring.ID, Name: keyring.Name, NamingKey: keyring.NamingKey}
	for _, key := range keyring.Generations {
		stored.Generations = append(stored.Generations, Generation{key.Generation, key.AttributesKey, key.PublicKey, key.PrivateKey})
	}
	p.Collections = append(p.Collections, stored)
}

// ListKeyrings returns the keys of the profile's collections.
func (p *Profile) ListKeyrings() (keyrings []*sealing.Keyring) {
	for _, stored := range p.Collections {
		keyring := &sealing.Keyring{ID: stored.ID, Name: stored.Name, NamingKey: stored.NamingKey}
		for _, key := range stored.Generations {
			keyring.Generations = append(keyring.Generations, sealing.GenerationKey{
				Generation: key.Generation, AttributesKey: key.AttributesKey, PublicKey: key.PublicKey, PrivateKey: key.PrivateKey,
			})
		}
		keyrings = append(keyrings, keyring)
	}
	return keyrings
}

// validateKeys requires the keys of exactly the scope that the certificate states.
func (p *Profile) validateKeys(scope protocol.Scope) error {
	var ids []protocol.CollectionID
	for _, stored := range p.Collections {
		ids = append(ids, stored.ID)
	}
	switch {
	case protocol.NewScope(ids...) != scope:
		return fmt.Errorf("[[collections]] has the IDs %v, and the certificate has %v: use an unchanged copy of the profile", ids, scope.ListCollections())
	case scope != "" && len(p.SealingKey) > 0:
		return errors.New("it has a sealing_key, although its certificate is restricted to collections")
	case scope == "" && len(p.SealingKey) != sealing.KeySize:
		return fmt.Errorf("sealing_key has %d bytes, expected %d", len(p.SealingKey), sealing.KeySize)
	}
	return nil
}
