package main

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"custody/client"
)

// interval is a period relative to the start of the run.
type interval struct{ Start, End time.Duration }

func (i interval) overlapsWith(other interval) bool {
	return i.Start <= other.End && other.Start <= i.End
}

func (i interval) containsInterval(other interval) bool {
	return i.Start <= other.Start && other.End <= i.End
}

func (i interval) formatBounds() string {
	return fmt.Sprintf("[%.3f s, %.3f s]", i.Start.Seconds(), i.End.Seconds())
}

type operationKind string

const (
	kindPut    operationKind = "put"
	kindDelete operationKind = "rm"
	kindGet    operationKind = "get"
	kindStat   operationKind = "stat"
	kindList   operationKind = "ls" // What one listing said about one name.
)

type outcome string

const (
	outcomeOK                 outcome = "ok"
	outcomeNotFound           outcome = "not_found"
	outcomePreconditionFailed outcome = "precondition_failed"
	outcomeRefused            outcome = "refused"
	outcomeUnknown            outcome = "unknown"
	outcomeUnclassified       outcome = "unclassified" // A failure outside the documented classes.
)

// custodyRecord is a row of "custody stat --json".
type custodyRecord struct {
	Name      string            `json:"name"`
	Object    client.ObjectID   `json:"object_id"`
	Version   client.Version    `json:"version"`
	Digest    string            `json:"etag"`
	Epoch     uint64            `json:"epoch"`
	Holder    client.PeerID     `json:"holder"`
	Transfer  client.TransferID `json:"transfer_id"`
	HeldSince time.Time         `json:"held_since"`
}

func (c custodyRecord) getCopy() diskCopy { return diskCopy{c.Holder, c.Object, c.Transfer, c.Version} }

// diskCopy is a row of "custody inspect --json", and the peer whose disk has it.
type diskCopy struct {
	Peer     client.PeerID     `json:"peer"`
	Object   client.ObjectID   `json:"object_id"`
	Transfer client.TransferID `json:"transfer_id"`
	Version  client.Version    `json:"version"`
}

// lostCopy is a copy that the checker destroyed with an old, empty or damaged disk, at LostAt or later.
type lostCopy struct {
	diskCopy
	LostAt time.Duration
}

// operation is one request of a client and its answer.
type operation struct {
	interval
	Kind      operationKind
	Name      string
	Object    client.ObjectID
	Group     client.GroupID
	IfVersion *client.Version `json:",omitempty"` // The precondition. Zero requires absence.
	ViaPeer   client.PeerID   `json:",omitempty"`
	Cached    *cachedDocument `json:",omitempty"` // Its version is the UnlessVersion of a get.
	NoWait    bool            `json:",omitempty"`
	Outcome   outcome
	Code      string         `json:",omitempty"`
	Error     string         `json:",omitempty"`
	Digest    string         `json:",omitempty"` // MD5 of the contents that were sent, received or described.
	Version   client.Version `json:",omitempty"`
	Custody   *custodyRecord `json:",omitempty"` // Of a successful stat or ls.

	IsNotModified bool `json:",omitempty"` // Version and Digest come from Cached.

	skipsProtection  bool             // The put only prepares a phase, and returns at its commit.
	strandedVersions []client.Version // Those that a put has announced to store again.
}

func (o *operation) isWrite() bool { return o.Kind == kindPut || o.Kind == kindDelete }

func (o *operation) mayHaveApplied() bool {
	return o.Outcome == outcomeOK || o.Outcome == outcomeUnknown
}

func (o *operation) describeCall() string {
	text := fmt.Sprintf("%s %s %s", o.formatBounds(), o.Kind, o.Name)
	if o.IfVersion != nil {
		text += fmt.Sprintf(" if version %d", *o.IfVersion)
	} else if o.Cached != nil {
		text += fmt.Sprintf(" unless version %d", o.Cached.Version)
	}
	return fmt.Sprintf("%s: %s, version %d, digest %.8q %s", text, o.Outcome, o.Version, o.Digest, o.Error)
}

// probe is two observations between two stats that showed the same current copy.
type probe struct {
	interval
	Current      diskCopy
	IsOnDisk     bool          // Whether the holder's disk had the copy.
	FormerHolder client.PeerID // Another peer, which was asked for the object.
	WasServed    bool          // Whether FormerHolder sent it.
}

// epochEvent is a row of "custody events --json".
type epochEvent struct {
	Object      client.ObjectID `json:"object_id"`
	Epoch       uint64          `json:"epoch"`
	Holder      client.PeerID   `json:"holder"`
	CommittedAt time.Time       `json:"committed_at"`
}

// injectedFault covers the time from before a fault until its peers are running and connected again.
type injectedFault struct {
	interval
	Kind  string
	Peers []client.PeerID
	// IsWidespread says that the fault may have separated any holder from its witnesses.
	IsWidespread bool
	// Undisturbed has the holders that a split left with a receiver and the majority of a group. P5 applies to them.
	Undisturbed []groupHolder `json:",omitempty"`
}

type groupHolder struct {
	Group  client.GroupID
	Holder client.PeerID
}

// evacuation is the result of "danger --wait", "leave" or "alert --wait" for one peer, and its disk just afterwards.
type evacuation struct {
	interval
	Command        string
	Peer           client.PeerID
	ExitCode       int
	Output         string            `json:",omitempty"`
	ListedObjects  []client.ObjectID // Those that the command reported as missing or corrupt.
	CopyCount      int
	CustodyLogSize int64
	LabelByteCount int // The bytes of the label file that are not zero.
	IsDiskFull     bool
	DiscardsDamage bool
	ContactCount   int // Other peers whose address is in the identity file.
	AddressCount   int // Other peers whose address is in any other file.
}

// confirmedOrder is an order whose command succeeded, and the disks just afterwards.
type confirmedOrder struct {
	Command         string
	ConfirmingPeers []client.PeerID // Of an alert.
	SavedBy         []client.PeerID
}

// recoveryRun is one invocation of "custody recover-group --json".
type recoveryRun struct {
	interval
	Group          client.GroupID
	ExitCode       int
	IsInterrupted  bool   // The checker killed it.
	Generation     uint64 // Zero if it printed no report.
	IsOpen         bool   `json:"is_open"`
	IsFinished     bool   `json:"is_finished"`
	DecodableCount int    `json:"decodable_count"`
	Error          struct{ Code, Message string }
}

// groupLoss describes the destruction of one group's majority, and its recovery.
type groupLoss struct {
	Group       client.GroupID
	HasSurvivor bool
	// Closed lasts from the loss until the start of the absent holder, which has the newest version of SupersededCount
	// objects whose previous version is on a running peer.
	Closed          interval
	SupersededCount int
	// LastWrites contains the calls that the survivor misses, and overlaps no other call.
	LastWrites interval
	// UnrecoveredNames were deleted within LastWrites, and refused after the recovery.
	UnrecoveredNames []string
}

// diskDamage is the period for which a peer ran with a fault of one file.
type diskDamage struct {
	interval
	damageSpec
	Peer             client.PeerID
	Path             string     // Of the damaged file.
	StartError       string     `json:",omitempty"`
	InitialCopies    []diskCopy // Those that the disk had before the damage.
	UnreadableCopies []diskCopy // Those that "custody inspect" listed before the damage, and not after it.
	ExposedCopies    []diskCopy // Those that the disk had when a fault of system calls ended.
	// IsolatedCopyCount is the number of copies on a peer that was cut off throughout. WipedCopies are those that it then lacked.
	IsolatedCopyCount int
	WipedCopies       []diskCopy
}

func (d diskDamage) describeDamage() string {
	return fmt.Sprintf("%s a %s in %s of peer %s", d.formatBounds(), d.Kind, d.File, d.Peer)
}

// rescue is a document whose current copy was corrupted before a former holder returned with an intact one.
type rescue struct {
	Name             string
	IsDamageRecorded bool
	LastRead         operation
}

// massLoss describes the revocation of a group's majority, the recovery of all groups, and the return of the revoked peers.
type massLoss struct {
	Start                  time.Duration
	Group                  client.GroupID
	HasSurvivor            bool
	PausesPeers            bool // The revoked peers are paused and resumed, instead of killed and started.
	RevokedPeers           []client.PeerID
	RebuiltGroups          []client.GroupID
	Closed                 interval // From the revocation until the start of the absent peers.
	IsRebuiltDuringAbsence bool
	StaleClientOutcomes    []outcome // Of the clients with an old or empty cache.
	SalvageFailures        []string
	AcceptLossExitCode     int
}

// finalState describes the archive after a period with faults.
type finalState struct {
	RotatedAt time.Duration   // When the listing Rotated began.
	Rotated   []custodyRecord // The last listing before rotation was paused.
	PausedAt  time.Duration   // When the command that paused rotation began.
	diskScan
	BeforeDiscard *diskScan   `json:",omitempty"` // Only after a recovery.
	Reads         []operation // One get of every name of the workload.
	AuditExitCode int
}

// diskScan has the records and the contents of all disks, without load or rotation.
type diskScan struct {
	ScannedAt     time.Duration // When the scan ended.
	Records       []custodyRecord
	Copies        []diskCopy // Of documents.
	Parity        parityComparison
	KeptCopies    []keptCopy
	StrandedNames []string
}

// keptCopy is a copy that its rebuilt group lists as kept.
type keptCopy struct {
	ID        string // The object ID, a dot and the version.
	Holder    client.PeerID
	IsDamaged bool // The listing says that no readable copy was found.
}

// record is everything that a run observed. The checks read nothing else.
type record struct {
	mutex sync.Mutex

	Origin          time.Time
	Epoch           time.Duration
	Operations      []operation
	S3Operations    []s3Operation
	Probes          []probe
	Events          []epochEvent // Of the objects that are written only once.
	Faults          []injectedFault
	Evacuations     []evacuation
	LostCopies      []lostCopy
	PlaintextFiles  []string
	ProcessFailures []string
	Orders          []confirmedOrder
	RecoveryRuns    []recoveryRun
	Discards        []discard
	Loss            groupLoss
	Damages         []diskDamage
	Rescues         []rescue
	MassLoss        massLoss
	FinalStates     []*finalState // One after each phase.

	ReadsAfterHolderLoss []operation // The last one of each name.
}

func (r *record) getNow() time.Duration { return time.Since(r.Origin) }

// appendTo appends to one of the record's lists, and is safe for concurrent use.
func appendTo[Row any](r *record, list *[]Row, rows ...Row) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*list = append(*list, rows...)
}

func (r *record) getLostCopies() map[diskCopy]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	copies := map[diskCopy]bool{}
	for _, lost := range r.LostCopies {
		copies[lost.diskCopy] = true
	}
	return copies
}

func (r *record) addLostCopies(lostAt time.Duration, copies ...diskCopy) {
	for _, found := range copies {
		appendTo(r, &r.LostCopies, lostCopy{found, lostAt})
	}
}

func (r *record) saveTo(path string) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o600)
}

func loadRecord(path string) (*record, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	loaded := &record{}
	return loaded, json.Unmarshal(encoded, loaded)
}

func collectSet[Element comparable](elements []Element) map[Element]bool {
	set := make(map[Element]bool, len(elements))
	for _, element := range elements {
		set[element] = true
	}
	return set
}
