package holder

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// maxAnnouncementCount bounds the memory that unauthenticated callers can use. A read beyond it only costs a round.
	maxAnnouncementCount = 512
	// announcementLifetime is the time in which a handshake must finish for its announcement to count. Expiry only costs a round.
	announcementLifetime = 2 * time.Second
)

// announcementHistory has the announcements of the reads of one batch. See recordAnnouncement.
type announcementHistory []protocol.ReadAnnouncement

type locationCallback = func(protocol.Location, error)

// announcedRead is a read whose ClientHello has arrived, and whose reader is not yet authenticated.
type announcedRead struct {
	object    protocol.ObjectID
	expiresAt reactor.Instant
	isDone    bool
	location  protocol.Location
	err       error
	waiter    locationCallback
}

// AnnounceRead begins the confirmation of a read during its handshake. Only the request with the same announcement gets the result.
func (s *ReadServer) AnnounceRead(announcement protocol.ReadAnnouncement) {
	id, tag := announcement.GetCopy()
	tagged := listCopies(s.inventory.getGroupBatches(id), func(held *heldCopy) bool { return held.label.GetTag() == tag })
	if len(tagged) == 0 {
		return
	}
	held := tagged[0]
	if !held.batch.recordAnnouncement(announcement) || len(s.announced) == maxAnnouncementCount || s.limiter.checkRate(held.label.Object, s.GetRate()) != nil {
		return
	}
	read := &announcedRead{object: held.label.Object, expiresAt: s.reactor.GetNow() + announcementLifetime}
	s.announced[announcement] = read
	s.reactor.RunAfter(announcementLifetime, func() { delete(s.announced, announcement) })
	s.confirmLocation(read.object, func(location protocol.Location, err error) {
		read.isDone, read.location, read.err = true, location, err
		if read.waiter != nil {
			read.waiter(location, err)
		}
	})
}

// recordAnnouncement reports whether announcement is certainly new. The traffic of a confirmation would tell whoever
// replays a ClientHello that the copy is still here. A batch that was read from the disk has lost its earlier announcements.
func (b *batch) recordAnnouncement(announcement protocol.ReadAnnouncement) bool {
	if b.sender == 0 || len(b.announcements) == maxAnnouncementCount || slices.Contains(b.announcements, announcement) {
		return false
	}
	b.announcements = append(b.announcements, announcement)
	return true
}

// takeAnnouncedRead returns the confirmation that began for request, or nil.
func (s *ReadServer) takeAnnouncedRead(request *protocol.ReadRequest) *announcedRead {
	read := s.announced[request.Announcement]
	delete(s.announced, request.Announcement)
	if read == nil || read.object != request.Object || s.reactor.GetNow() >= read.expiresAt {
		return nil
	}
	// A recovery may have asked this peer since the group answered.
	group, _ := request.Announcement.GetCopy()
	if read.isDone && read.location.Generation < s.getGeneration(group) {
		return nil
	}
	return read
}

func (a *announcedRead) awaitLocation(done locationCallback) {
	if a.isDone {
		done(a.location, a.err)
	} else {
		a.waiter = done
	}
}
