package dashboard

import (
	"cmp"
	"context"
	"errors"
	"time"

	"custody/client"
)

const historyTimeout = 5 * time.Second // Of each request to the archive.

var errNoObjects = errors.New("the archive is empty; store a document with 'custody put demo/hello FILE' to watch it move")

var errNoKnownObjects = errors.New("the groups that answered listed no document; enter a name to follow one")

// objectHistory is the recent custody of one object.
type objectHistory struct {
	Name         string         `json:"name"`
	Size         int64          `json:"size"`
	Group        client.GroupID `json:"group"`
	EpochSeconds float64        `json:"epoch_seconds"`
	Damage       string         `json:"damage,omitempty"` // The name of a client.Code, unless the holder has confirmed its copy.
	IsDecodable  bool           `json:"is_decodable"`     // Parity replaces the copy that has Damage.
	Tenures      []tenure       `json:"tenures"`          // Oldest first; the last is current.
}

type tenure struct {
	Epoch           uint64        `json:"epoch"`
	Holder          client.PeerID `json:"holder"`
	CommittedAt     time.Time     `json:"committed_at"`
	DurationSeconds float64       `json:"duration_seconds"`
}

// getHistory asks the object's witnesses. An empty name selects any object.
func getHistory(ctx context.Context, catalog Catalog, name string, archive *overview) (objectHistory, error) {
	var err error
	if name == "" {
		if name, err = findAnyName(ctx, catalog, archive); err != nil {
			return objectHistory{}, err
		}
	}
	record, err := checkRecord(ctx, catalog, name)
	if err != nil {
		return objectHistory{}, err
	}
	epochs, err := callWithTimeout(ctx, catalog.History, name)
	if err != nil {
		return objectHistory{}, err
	}
	history := objectHistory{Name: record.Name, Size: record.Size, Group: record.Group, EpochSeconds: archive.EpochSeconds}
	// A holder that has received the copy since checkRecord has verified it.
	if damage := cmp.Or(record.Damage, record.CopyDamage); damage != client.CodeOK && (len(epochs) == 0 || epochs[len(epochs)-1].Holder == record.Holder) {
		history.Damage, history.IsDecodable = damage.String(), record.Damage == client.CodeOK
	}
	for index, epoch := range epochs {
		endTime := time.Now()
		if index+1 < len(epochs) {
			endTime = epochs[index+1].CommittedAt
		}
		history.Tenures = append(history.Tenures, tenure{epoch.Epoch, epoch.Holder, epoch.CommittedAt, endTime.Sub(epoch.CommittedAt).Seconds()})
	}
	return history, nil
}

func callWithTimeout[Result any](ctx context.Context, call func(context.Context, string) (Result, error), name string) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	return call(ctx, name)
}

// checkRecord asks the witnesses first, so that a silent holder is damage and not an error.
func checkRecord(ctx context.Context, catalog Catalog, name string) (client.Record, error) {
	record, err := callWithTimeout(ctx, catalog.StatRecord, name)
	if err != nil || record.Damage != client.CodeOK {
		return record, err
	}
	if checked, err := callWithTimeout(ctx, catalog.Stat, name); err == nil {
		return checked, nil
	}
	record.Damage = client.CodeHolderUnreachable
	return record, nil
}

// findAnyName returns errNoObjects only if every group has confirmed that.
func findAnyName(ctx context.Context, catalog Catalog, archive *overview) (string, error) {
	if archive.Status.ObjectCount == 0 {
		if archive.Status.IsPartial || archive.IsStale {
			return "", errNoKnownObjects
		}
		return "", errNoObjects
	}
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	for record, err := range catalog.List(ctx, client.ListOptions{ContinueOnError: true, RecordsOnly: true}) {
		if err == nil {
			return record.Name, nil
		}
	}
	return "", errNoKnownObjects
}
