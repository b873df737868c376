package routing

import "slices"

// HasRecentView reports whether a client has reached the archive within timing.MaxViewAge.
func (r *Router) HasRecentView() bool { return r.viewer.isViewFresh(0) }

// AddContact adds to the contacts of a client's profile. A running comparison asks the new contact next.
func (r *Router) AddContact(contact Contact) {
	v := r.viewer
	if slices.Contains(v.ProfileContacts, contact) {
		return
	}
	v.ProfileContacts = append(v.ProfileContacts, contact)
	if v.isComparing {
		v.comparison.untried = slices.Insert(v.comparison.untried, 0, contact)
	}
}
