package bench

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"halden.example/bracket/internal/lab/check"
)

const savedFormat = 2

// Saved is a recording kept to be judged later, or by the audit. Its file is gzipped JSON lines: this, and then each query.
type Saved struct {
	Format  int `json:"format"`
	Queries int `json:"queries"`
	Sender  int `json:"sender"`
	Senders int `json:"senders"`
	Recording
}

type savedQuery struct {
	*check.Record
	Lag time.Duration `json:"lag_ns"`
}

// Write saves the recording.
func (s Saved) Write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	encoder := json.NewEncoder(out)
	s.Format, s.Queries = savedFormat, len(s.Records)
	err = encoder.Encode(s)
	for i := 0; i < len(s.Records) && err == nil; i++ {
		err = encoder.Encode(savedQuery{&s.Records[i], s.Lags[i]})
	}
	return errors.Join(err, out.Close(), file.Close())
}

// ReadSaved reads what Write wrote, and refuses a file that was cut short.
func ReadSaved(path string) (*Saved, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	other := fmt.Errorf("%s is not a recording in format %d, as `bracket load --save` writes", path, savedFormat)
	in, err := gzip.NewReader(file)
	if err != nil {
		return nil, other
	}
	decoder, s := json.NewDecoder(in), new(Saved)
	if err := decoder.Decode(s); err != nil || s.Format != savedFormat || s.Senders < 1 {
		return nil, other
	}
	for range s.Queries {
		q := savedQuery{Record: new(check.Record)}
		if err := decoder.Decode(&q); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, fmt.Errorf("%s is cut short", path)
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		s.Records, s.Lags = append(s.Records, *q.Record), append(s.Lags, q.Lag)
	}
	return s, nil
}

// ReadAllSaved joins the files of all a run's senders, given in order, so that the run is judged as a whole.
func ReadAllSaved(paths []string) (*Recording, error) {
	all := &Recording{Witnessed: true}
	for i, path := range paths {
		s, err := ReadSaved(path)
		if err != nil {
			return nil, err
		}
		if s.Sender != i+1 || s.Senders != len(paths) {
			return nil, fmt.Errorf("%s is of sender %d/%d, not %d/%d", path, s.Sender, s.Senders, i+1, len(paths))
		}
		for _, r := range s.Records {
			r.Sender = s.Sender
			all.Records = append(all.Records, r)
		}
		for _, f := range s.Freezes {
			f.Sender = s.Sender
			all.Freezes = append(all.Freezes, f)
		}
		all.Lags, all.Length = append(all.Lags, s.Lags...), max(all.Length, s.Length)
		all.Servers, all.Witnessed = s.Servers, all.Witnessed && s.Witnessed
	}
	return all, nil
}
