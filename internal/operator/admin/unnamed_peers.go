package admin

import (
	"slices"

	"custody/internal/protocol"
)

// An unnamed peer was invited by release 0.1.0 or from another machine, so the register lacks its volunteer's name.
// That name may therefore also belong to a second, unused invitation, whose revocation would not affect the peer.

// ListUnnamedPeers returns the unnamed peers that are not retired.
func (a *Admin) ListUnnamedPeers() (ids []protocol.PeerID, err error) {
	credentials, err := a.register.ListCredentials()
	names := map[protocol.PeerID]string{}
	for _, credential := range credentials {
		names[credential.ID] = credential.Name
	}
	return slices.DeleteFunc(a.listUnretiredPeers(), func(id protocol.PeerID) bool { return names[id] != "" }), err
}

// IsUnusedInvitation reports whether the ID was issued for a peer that the directory lacks.
func (r Revocation) IsUnusedInvitation() bool {
	return !r.IsPeer && r.Role == protocol.RolePeer.String()
}

// refuseAmbiguousInvitations returns an error if the volunteer of an unused invitation among revocations may run an unnamed peer.
func (a *Admin) refuseAmbiguousInvitations(revocations []Revocation) error {
	index := slices.IndexFunc(revocations, Revocation.IsUnusedInvitation)
	if index < 0 {
		return nil
	}
	unnamed, err := a.ListUnnamedPeers()
	if err != nil || len(unnamed) == 0 {
		return err
	}
	return protocol.NewError(protocol.CodeInvalid, "no peer has joined as %s (%s), and that volunteer may run one of the %d peers without a recorded name, "+
		"so nothing is revoked: find the peer in 'custody peers', or pass --force to revoke only the unused invitation",
		revocations[index].ID, revocations[index].Name, len(unnamed))
}

// CountUnnamedPeers counts the unnamed peers whose invitation is not in the output directory.
func (r *RosterInviter) CountUnnamedPeers() (int, error) {
	listPeers := r.issuer.ListUnnamedPeers
	if listPeers == nil {
		listPeers = r.issuer.listUnnamedPeersOffline
	}
	ids, err := listPeers()
	return len(slices.DeleteFunc(ids, func(id protocol.PeerID) bool { return r.files[id].Path != "" })), err
}

func (i *Issuer) listUnnamedPeersOffline() (ids []protocol.PeerID, err error) {
	credentials, err := i.Register.ListCredentials()
	for _, contact := range i.Contacts {
		credentials = append(credentials, Credential{ID: contact.ID, Role: protocol.RolePeer.String()})
	}
	for _, credential := range mergeCredentials(credentials) {
		if credential.HasRole(protocol.RolePeer) && credential.Name == "" {
			ids = append(ids, credential.ID)
		}
	}
	return ids, err
}
