package staging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"custody/client"
)

// maxFollowedPartCount bounds the parts of one step in the background, for which a completion with other parts must wait.
const maxFollowedPartCount = 16

// ErrLostPart is matched by the error of a completion that cannot succeed until a part is uploaded again, or its holder returns.
var ErrLostPart = errors.New("a holder has failed before parity protected its chunk")

// Observer receives the bytes of consecutive parts.
type Observer interface {
	io.Writer
	// EndPart follows the last byte of each part.
	EndPart()
}

// assembly has the chunks of a large upload. The hashes of a document need its bytes in order, so it
// reads the parts back as soon as they follow each other from number 1 on. That leaves little to a completion.
type assembly struct {
	chunks     *client.Upload
	hasNewPart atomic.Bool

	mutex        sync.Mutex // Guards the fields below, and every method of chunks but PutPart.
	appended     []Part
	observer     Observer // Has received appended.
	checksumName string   // Of observer.
	isCompleted  bool     // chunks accepts no further part.
}

// getAssembly begins the upload of chunks once.
func (u *Upload) getAssembly(ctx context.Context) (*assembly, error) {
	u.assemblyMutex.Lock()
	defer u.assemblyMutex.Unlock()
	if existing := u.assembly.Load(); existing != nil {
		return existing, nil
	}
	chunks, err := u.area.config.Client.BeginUpload(ctx, u.Target.Bucket+"/"+u.Target.Key)
	if err != nil {
		return nil, err
	}
	created := &assembly{chunks: chunks}
	u.resetAssembly(created, u.Target.ChecksumName)
	context.AfterFunc(u.ctx, chunks.Abort)
	u.assembly.Store(created)
	return created, nil
}

// followParts appends in the background the parts that have become consecutive. A completion reports any failure again.
func (u *Upload) followParts() {
	a := u.assembly.Load()
	if a == nil || a.hasNewPart.Swap(true) {
		return
	}
	go func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.hasNewPart.Store(false)
		parts := u.ListParts()
		count := 0
		for count < len(parts) && parts[count].Number == count+1 {
			count++
		}
		if a.isCompleted || count <= len(a.appended) {
			return
		}
		if end := min(count, len(a.appended)+maxFollowedPartCount); u.appendParts(a, parts[:end], a.checksumName) == nil && end < count {
			u.followParts()
		}
	}()
}

// appendParts makes parts the contents of the document. It runs under the context of the upload, so that a repeated completion finds the work done.
func (u *Upload) appendParts(a *assembly, parts []Part, checksumName string) error {
	isContinued := len(parts) >= len(a.appended) && slices.EqualFunc(a.appended, parts[:len(a.appended)], Part.hasEqualContents)
	if !isContinued || checksumName != a.checksumName || a.isCompleted && len(parts) > len(a.appended) {
		u.resetAssembly(a, checksumName)
	}
	added := parts[len(a.appended):]
	stored := make([]client.Part, len(added))
	for index, part := range added {
		var err error
		if part.stored != nil {
			stored[index] = *part.stored
		} else if stored[index], err = a.chunks.PutPart(u.ctx, u.OpenParts(added[index:index+1])); err != nil {
			return err
		}
	}
	if len(added) == 0 {
		return nil
	}
	if err := a.chunks.AppendParts(u.ctx, stored, a.observer, a.observer.EndPart); err != nil {
		u.resetAssembly(a, checksumName)
		return err
	}
	a.appended = append(a.appended, added...)
	return nil
}

func (u *Upload) resetAssembly(a *assembly, checksumName string) {
	a.chunks.ResetParts()
	a.appended, a.observer, a.checksumName, a.isCompleted = nil, u.area.config.NewObserver(checksumName), checksumName, false
}

// hasEqualContents also holds for a part that a client has repeated.
func (p Part) hasEqualContents(other Part) bool {
	if p.stored != nil && other.stored != nil {
		return p.stored.HasEqualContents(*other.stored)
	}
	return p.stored == other.stored && p.key == other.key
}

// HasChunks reports whether any of parts is in the archive. Otherwise OpenParts can read them.
func HasChunks(parts []Part) bool {
	return slices.ContainsFunc(parts, func(part Part) bool { return part.stored != nil })
}

// CompleteChunks passes to complete the document that consists of parts, for which HasChunks must hold, and an Observer that has received them.
func (u *Upload) CompleteChunks(parts []Part, checksumName string, complete func(*client.Upload, Observer) error) error {
	a := u.assembly.Load()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	err := u.appendParts(a, parts, checksumName)
	if err == nil {
		a.isCompleted = true
		err = complete(a.chunks, a.observer)
	}
	if code := client.GetCode(err); !errors.Is(err, client.ErrRefused) || code != client.CodeHolderUnreachable && !client.IsLoss(code) {
		return err
	}
	u.resetAssembly(a, checksumName) // The next completion then stores the parts of the file again, and takes no repeated part for appended.
	return cmp.Or(u.checkStoredParts(a, parts), err)
}

// checkStoredParts returns an error that matches ErrLostPart if only the S3 client can replace some of parts.
func (u *Upload) checkStoredParts(a *assembly, parts []Part) error {
	stored := make([]client.Part, len(parts))
	for index, part := range parts {
		if part.stored != nil {
			stored[index] = *part.stored
		}
	}
	var numbers []int
	for _, index := range a.chunks.FindUnreadableParts(u.ctx, stored) {
		numbers = append(numbers, parts[index].Number)
	}
	if len(numbers) == 0 {
		return nil
	}
	return fmt.Errorf("%w: upload the parts %v again", ErrLostPart, numbers)
}

// isUnchunkable reports whether err of getAssembly means that this archive or profile needs the parts on the disk.
func isUnchunkable(err error) bool {
	return errors.Is(err, client.ErrNotFinalized) || errors.Is(err, client.ErrDenied)
}
