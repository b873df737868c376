package dashboard

import (
	"context"
	"errors"
	"time"

	"custody/client"
)

const historyTimeout = 5 * time.Second

var errNoObjects = errors.New("the archive is empty; store a document with 'custody put demo/hello FILE' to watch it move")

// objectHistory is the recent custody of one object.
type objectHistory struct {
	Name         string         `json:"name"`
	Size         int64          `json:"size"`
	Group        client.GroupID `json:"group"`
	EpochSeconds float64        `json:"epoch_seconds"`
	Tenures      []tenure       `json:"tenures"` // Oldest first; the last is current.
}

type tenure struct {
	Epoch           uint64        `json:"epoch"`
	Holder          client.PeerID `json:"holder"`
	CommittedAt     time.Time     `json:"committed_at"`
	DurationSeconds float64       `json:"duration_seconds"`
}

// getHistory asks the object's witnesses. An empty name selects any object.
func getHistory(ctx context.Context, catalog Catalog, name string, archive *overview) (objectHistory, error) {
	if name == "" && archive.Status.ObjectCount == 0 {
		return objectHistory{}, errNoObjects
	}
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	record, err := findRecord(ctx, catalog, name)
	if err != nil {
		return objectHistory{}, err
	}
	epochs, err := catalog.History(ctx, record.Name)
	if err != nil {
		return objectHistory{}, err
	}
	history := objectHistory{Name: record.Name, Size: record.Size, Group: record.Group, EpochSeconds: archive.EpochSeconds}
	for index, epoch := range epochs {
		endTime := time.Now()
		if index+1 < len(epochs) {
			endTime = epochs[index+1].CommittedAt
		}
		history.Tenures = append(history.Tenures, tenure{epoch.Epoch, epoch.Holder, epoch.CommittedAt, endTime.Sub(epoch.CommittedAt).Seconds()})
	}
	return history, nil
}

func findRecord(ctx context.Context, catalog Catalog, name string) (client.Record, error) {
	if name != "" {
		return catalog.Stat(ctx, name)
	}
	for record, err := range catalog.List(ctx, client.ListOptions{ContinueOnError: true}) {
		return record, err
	}
	return client.Record{}, errNoObjects
}
