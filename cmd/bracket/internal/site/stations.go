package site

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/field/driver"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/creds"
	"halden.example/bracket/internal/transport/fieldlink"
)

// stationList is the stations that a field process may host: those of its certificate, as the servers have changed them.
// It keeps their word in a file, so that after a restart it has its stations, and their witness of the registry, before any server answers.
type stationList struct {
	identity *creds.Identity
	// only is empty for all.
	only  []string
	path  string
	share atomic.Pointer[fieldlink.Share]
	saved *fieldlink.Share
}

func newStationList(identity *creds.Identity, only []string, dir string) *stationList {
	l := &stationList{identity: identity, only: only, path: filepath.Join(dir, "stations-"+identity.Party().Name+".json")}
	var stored fieldlink.Share
	content, err := os.ReadFile(l.path)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the list of this process's stations cannot be read, and must come from the servers again", "file", l.path, "cause", err)
	}
	l.saved = fieldlink.NewShare(slices.Sorted(slices.Values(stored.Given)), slices.Sorted(slices.Values(stored.Taken)))
	l.share.Store(l.saved)
	return l
}

func (l *stationList) current() []string {
	stations := l.share.Load().Stations(l.identity.Party().Stations)
	if len(l.only) == 0 {
		return stations
	}
	return slices.DeleteFunc(slices.Clone(l.only), func(name string) bool {
		_, found := slices.BinarySearch(stations, name)
		return !found
	})
}

// follow does nothing for a process without credentials, which has no list.
func (l *stationList) follow(links *fieldlink.Links) *fieldlink.Links {
	if l != nil {
		links.FollowShare(l.share.Load(), l.share.Store)
	}
	return links
}

func (l *stationList) save() {
	share := l.share.Load()
	if share.Digest == l.saved.Digest {
		return
	}
	content, err := json.Marshal(share)
	if l.saved, err = share, errors.Join(err, durable.MkdirAll(filepath.Dir(l.path))); err == nil {
		err = durable.WriteFile(l.path, content)
	}
	if err != nil {
		slog.Warn("the list of this process's stations cannot be saved, so after a restart it waits for the servers", "file", l.path, "cause", err)
	}
}

// host calls run with the stations, even if there are none, and again whenever they change. Servers close a link that speaks for any other.
func (l *stationList) host(ctx context.Context, run func(context.Context, []string) error) (err error) {
	const lookEvery = time.Second
	for ctx.Err() == nil && err == nil {
		hosted := l.current()
		hosting, stop := context.WithCancel(ctx)
		looked := make(chan struct{})
		go func() {
			defer close(looked)
			defer stop()
			for clock.Sleep(hosting, lookEvery) {
				if l.save(); !slices.Equal(l.current(), hosted) {
					return
				}
			}
		}()
		if len(hosted) < len(l.only) {
			slog.Warn("this process may not speak for all the stations in --station", "hosted", len(hosted), "of", len(l.only))
		}
		err = run(hosting, hosted)
		stop()
		<-looked
		kept := l.current()
		driver.ForgetExcursions(filepath.Dir(l.path), slices.DeleteFunc(slices.Clone(hosted), func(name string) bool {
			_, stays := slices.BinarySearch(kept, name)
			return stays
		}))
	}
	return err
}
