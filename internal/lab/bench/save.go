package bench

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"halden.example/bracket/internal/lab/check"
)

const (
	savedFormat = 1
	// savedChunk keeps each message far below what gob can hold.
	savedChunk = 10_000
)

// Saved is a recording kept to be judged later, when the stations' records and the faults' times are at hand.
type Saved struct {
	Format          int
	Recording       Recording
	Sender, Senders int
}

// Write saves the header, then the records in chunks.
func (s Saved) Write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	encoder, records := gob.NewEncoder(out), s.Recording.Records
	s.Format, s.Recording.Records = savedFormat, nil
	err = encoder.Encode(s)
	for chunk := range slices.Chunk(records, savedChunk) {
		if err == nil {
			err = encoder.Encode(chunk)
		}
	}
	return errors.Join(err, out.Flush(), file.Close())
}

// ReadSaved reads what Write wrote, and refuses a file that was cut short.
func ReadSaved(path string) (*Saved, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	decoder, s := gob.NewDecoder(file), new(Saved)
	if err := decoder.Decode(s); err != nil || s.Format != savedFormat || s.Senders < 1 {
		return nil, fmt.Errorf("%s is not a recording in format %d, as `bracket load --save` writes", path, savedFormat)
	}
	for len(s.Recording.Records) < len(s.Recording.Lags) {
		var chunk []check.Record
		if err := decoder.Decode(&chunk); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, fmt.Errorf("%s is cut short", path)
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		s.Recording.Records = append(s.Recording.Records, chunk...)
	}
	return s, nil
}
