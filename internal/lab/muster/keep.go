package muster

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/model/clock"
)

// aliveEvery is about how much too early a loss of power can appear in a server's log.
const aliveEvery = 100 * time.Millisecond

// Keep runs a server's or a field host's program to the end of the run, and hands in its results. If ctx ends first, it only stops the program.
func (m *Member) Keep(ctx context.Context) error {
	child, err := m.Start()
	if err != nil {
		return err
	}
	err = m.watch(ctx, child)
	child.Stop()
	switch {
	case ctx.Err() != nil:
		return nil
	case err == nil:
		return m.Finish(ctx)
	case child.Crashed():
		err = errors.Join(err, m.log.Note(hostlog.Crashed))
	}
	// The judge must not take this for a lost machine.
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	_ = m.handIn(ctx)
	return err
}

func (m *Member) watch(ctx context.Context, child *launch.Child) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	tasks, ctx := errgroup.WithContext(ctx)
	if m.Host.Role == launch.Server {
		tasks.Go(func() error { return m.noteLife(ctx) })
		tasks.Go(func() error { return m.echo(ctx) })
		tasks.Go(func() error { return m.noteReady(ctx) })
	}
	tasks.Go(func() error {
		select {
		case err := <-child.Ended():
			return err
		case <-ctx.Done():
			return nil
		}
	})
	tasks.Go(func() error {
		select {
		case <-child.Loaded():
		case <-ctx.Done():
			return nil
		}
		zero, err := m.Join(ctx)
		if err != nil {
			return err
		}
		if m.Host.Role == launch.Field {
			tasks.Go(func() error { return m.ping(ctx) })
		}
		if err := child.Begin(zero); err != nil {
			return err
		}
		clock.Sleep(ctx, time.Until(m.schedule.End))
		end()
		return nil
	})
	return tasks.Wait()
}

func (m *Member) noteLife(ctx context.Context) error {
	err := m.log.Note(hostlog.Up)
	for err == nil && clock.Sleep(ctx, aliveEvery) {
		err = m.log.Note(hostlog.Alive)
	}
	return err
}
