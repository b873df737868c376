package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"custody/internal/bench/testbed"
)

// The files of a data directory. The two TOML files get no fault, because a changed address would send traffic outside the archive.
const (
	labelsFile      = "copies/labels.v1"
	objectsFile     = "copies/objects.v1"
	witnessLogFile  = "witness/witness.log"
	stateFile       = "state"
	labelSize       = 128
	sectorSize      = 4096
	labelsPerSector = sectorSize / labelSize
)

var metadataFiles = []string{"directory", "orders", "generations", "generations.copy", "revision", "damage", stateFile}

type damageKind string

const (
	damageBitFlip    damageKind = "bit flip"
	damageTornSector damageKind = "torn sector" // A written sector is replaced by random bytes.
	damageTornAppend damageKind = "torn append" // The sector after the last written one is.
	damageReadError  damageKind = "read error"
	damageBadRead    damageKind = "bad read"
	damageWriteError damageKind = "write error"
)

// syscallInjections are the strace expressions of the kinds that leave the stored bytes intact.
// The last read(2) of a file may have a buffer of one byte.
var syscallInjections = map[damageKind][]string{
	damageReadError:  {"read,pread64:error=EIO"},
	damageBadRead:    {"pread64:poke_exit=@arg2=5aa55aa55aa55aa5", "read:poke_exit=@arg2=5a"},
	damageWriteError: {"write,pwrite64,fallocate,ftruncate,fsync,fdatasync:error=EIO"},
}

// damageSpec is a fault of one file, whose path is relative to the data directory.
type damageSpec struct {
	Kind damageKind
	File string
}

func (d damageSpec) needsTracer() bool { return syscallInjections[d.Kind] != nil }

func runProgram(program string, arguments ...string) error {
	if output, err := exec.Command(program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", program, arguments, err, bytes.TrimSpace(output))
	}
	return nil
}

// buildTracerPrefix returns a command prefix that alters every period-th system call of each thread on the file at path.
func buildTracerPrefix(kind damageKind, path string, period int) []string {
	prefix := []string{"strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", os.DevNull, "-P", path, "-e", "trace=read,pread64"}
	if kind == damageWriteError {
		prefix[len(prefix)-1] = "trace=write,pwrite64,fallocate,ftruncate,fsync,fdatasync"
	}
	for _, injection := range syscallInjections[kind] {
		prefix = append(prefix, "-e", fmt.Sprintf("inject=%s:when=1+%d", injection, period))
	}
	return prefix
}

func (e *experiment) checkTracerSupport() error {
	prefix := buildTracerPrefix(damageBadRead, os.DevNull, 1)
	return runProgram(prefix[0], append(prefix[1:], "true")...)
}

// xorFileBytes is its own inverse. It extends the file if mask ends after it.
func xorFileBytes(path string, offset int64, mask []byte) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	stored := make([]byte, len(mask))
	_, _ = file.ReadAt(stored, offset) // Bytes after the end count as zeros.
	for index := range stored {
		stored[index] ^= mask[index]
	}
	_, err = file.WriteAt(stored, offset)
	return errors.Join(err, file.Close())
}

// drawDamageMask chooses bytes in a part of contents that is in use. It returns a nil mask if there is none.
func drawDamageMask(random *rand.Rand, kind damageKind, contents []byte) (offset int, mask []byte) {
	var usedOffsets []int
	for start := 0; start < len(contents); start += labelSize {
		if len(bytes.Trim(contents[start:min(start+labelSize, len(contents))], "\x00")) > 1 { // A free slot has a marker of one byte.
			usedOffsets = append(usedOffsets, start)
		}
	}
	if len(usedOffsets) == 0 {
		return 0, nil
	}
	offset = pickElement(random, usedOffsets)
	if kind == damageBitFlip {
		return offset + random.IntN(min(labelSize, len(contents)-offset)), []byte{1 << random.IntN(8)}
	}
	if kind == damageTornAppend {
		offset = slices.Max(usedOffsets) + sectorSize
	}
	for range sectorSize {
		mask = append(mask, byte(random.Uint32()))
	}
	return offset / sectorSize * sectorSize, mask
}

// applyDamage damages a file of a stopped peer, or the system calls of its next process. The result undoes that, also on a stopped peer.
func applyDamage(random *rand.Rand, peer *testbed.Peer, spec damageSpec) (undo func() error, err error) {
	path, originalPrefix := filepath.Join(peer.DataDirectory, spec.File), peer.CommandPrefix
	restorePrefix := func() error { peer.CommandPrefix = originalPrefix; return nil }
	if spec.needsTracer() {
		peer.CommandPrefix = slices.Concat(originalPrefix, buildTracerPrefix(spec.Kind, path, 1+random.IntN(3)))
		return restorePrefix, nil
	}
	contents, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	offset, mask := drawDamageMask(random, spec.Kind, contents)
	if mask == nil {
		return restorePrefix, nil
	}
	toggle := func() error { return xorFileBytes(path, int64(offset), mask) }
	return toggle, toggle()
}

func subtractCopies(copies, removed []diskCopy) []diskCopy {
	isRemoved := collectSet(removed)
	return slices.DeleteFunc(slices.Clone(copies), func(found diskCopy) bool { return isRemoved[found] })
}

// startOnDamagedDisk kills a peer, damages its disk and starts it. The caller holds lockDisk, and records entry.
func (f *fault) startOnDamagedDisk(ctx context.Context, spec damageSpec) (entry diskDamage, intact []diskCopy, undo func() error, err error) {
	peer := f.peers[0]
	f.killTargets()
	entry = diskDamage{damageSpec: spec, Peer: peer.ID, Path: filepath.Join(peer.DataDirectory, spec.File), interval: interval{Start: f.history.getNow()}}
	if intact, err = f.listCopies(ctx, peer); err != nil {
		return entry, nil, nil, err
	}
	if undo, err = applyDamage(f.random, peer, spec); err != nil {
		return entry, nil, nil, err
	}
	readable, err := f.listCopies(ctx, peer)
	entry.InitialCopies, entry.UnreadableCopies = intact, subtractCopies(intact, readable)
	if startErr := peer.Start(ctx); startErr != nil {
		entry.StartError = startErr.Error()
	}
	return entry, intact, undo, err
}

// injectDamage returns a fault that must lose no copy. A changed byte stays, unless it keeps the peer from starting.
func injectDamage(kinds []damageKind, files ...string) func(*fault, context.Context) error {
	return func(f *fault, ctx context.Context) error {
		peer, spec := f.peers[0], damageSpec{pickElement(f.random, kinds), pickElement(f.random, files)}
		unlock := f.lockDisk(peer)
		entry, _, undo, err := f.startOnDamagedDisk(ctx, spec)
		if unlock(); err != nil {
			return err
		}
		if entry.StartError == "" {
			f.waitBetween(3*time.Second, 12*time.Second)
			f.expectRunning(peer)
		}
		if entry.StartError != "" || spec.needsTracer() {
			peer.Kill()
			entry.ExposedCopies, err = f.inspectDisk(ctx, peer)
			err = errors.Join(err, undo(), peer.Start(ctx))
		}
		f.recordDamage(entry)
		if spec.File == stateFile { // A peer without a readable state is in danger.
			err = errors.Join(err, f.runCommand(ctx, nil, "danger", "--clear", "--data-dir", peer.DataDirectory).getFailure())
		}
		return errors.Join(err, f.clearDamage(ctx, peer))
	}
}

func (e *experiment) recordDamage(entry diskDamage) {
	entry.End = e.history.getNow()
	appendTo(e.history, &e.history.Damages, entry)
}

func (e *experiment) clearDamage(ctx context.Context, peer *testbed.Peer) error {
	return e.runCommand(ctx, nil, "doctor", "--clear-damage", "--data-dir", peer.DataDirectory).getFailure()
}

// checkDamageExtent bounds the copies that one fault makes unreadable, and requires that the peer starts.
func checkDamageExtent(history *record) []string {
	var violations violationList
	for _, entry := range history.Damages {
		limit := map[damageSpec]int{{damageBitFlip, objectsFile}: 1, {damageTornSector, labelsFile}: labelsPerSector}[entry.damageSpec]
		violations.addIf(len(entry.UnreadableCopies) > limit, "%s made %d copies unreadable, expected at most %d", entry.describeDamage(), len(entry.UnreadableCopies), limit)
		violations.addIf(entry.StartError != "", "%s kept it from starting: %s", entry.describeDamage(), entry.StartError)
	}
	return violations
}

func checkUnansweredWipes(history *record) []string {
	var violations violationList
	for _, entry := range history.Damages {
		if len(entry.WipedCopies) > 0 {
			violations.addIf(true, "%s: it was cut off, and wiped %d copies, such as %v", entry.describeDamage(), len(entry.WipedCopies), entry.WipedCopies[0])
		}
	}
	return violations
}

// isExplainedByDamage reports whether a damaged disk may have caused a refusal with the code corrupt or missing.
func isExplainedByDamage(history *record, observed observedCopies, call operation) bool {
	hasObject := func(found diskCopy) bool { return found.Object == call.Object }
	mayBeCurrent := func(found diskCopy) bool { return observed.mayBeCurrent(found, call) }
	hasHeldObject := func(entry diskDamage) bool {
		return slices.ContainsFunc(entry.InitialCopies, hasObject) || strings.Contains(call.Error, entry.Peer.String()) ||
			strings.Contains(call.Error, "read "+entry.Path+": "+syscall.EIO.Error()) ||
			slices.ContainsFunc(history.Events, func(event epochEvent) bool { return event.Object == call.Object && event.Holder == entry.Peer })
	}
	return slices.ContainsFunc(history.Damages, func(entry diskDamage) bool {
		failsReads := (entry.Kind == damageReadError || entry.Kind == damageBadRead) && (entry.File == labelsFile || entry.File == objectsFile)
		return call.End >= entry.Start && (slices.ContainsFunc(entry.UnreadableCopies, mayBeCurrent) ||
			failsReads && (call.Start <= entry.End && hasHeldObject(entry) || slices.ContainsFunc(entry.ExposedCopies, mayBeCurrent)))
	})
}
