package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
)

// The number in the suffix is the format's.
const blocksSuffix, summarySuffix = ".replies-1", ".summary"

// segment is a file of blocks. Once no more will be added it has a summary file: its heading and its Summary, as two lines of JSON.
// One with no blocks is a gap: it stands for the replies of its span, which could not be written. An empty file fits on a full disk.
type segment struct {
	dir    string
	number int
	span   span
	// damaged says that some replies of its span are not in it.
	damaged bool
	// unsaved says that it is a gap whose files could not be written.
	unsaved bool
	// bytes is the length of its blocks, and summaryBytes that of its summary.
	bytes, summaryBytes int64
}

type heading struct {
	span
	Damaged bool `json:",omitempty"`
	// TellsOfCuts is false in the first summaries, whose lists were cut at maxRanked with no mark.
	TellsOfCuts bool
	// Index is a packed index. Earlier releases neither write nor read it.
	Index []byte `json:",omitempty"`
}

func (s *segment) path(suffix string) string {
	return filepath.Join(s.dir, fmt.Sprintf("%010d%s", s.number, suffix))
}

// loadSegments gives them oldest first, and a number that no file has. It makes the summaries that a crash left unwritten.
func loadSegments(dir string) (segments []segment, next int, _ error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, 0, err
	}
	var reachedMs int64
	for _, file := range files {
		suffix := filepath.Ext(file.Name())
		number, notOurs := strconv.Atoi(strings.TrimSuffix(file.Name(), suffix))
		if notOurs != nil {
			continue
		}
		if next = max(next, number+1); suffix != blocksSuffix {
			continue
		}
		info, err := file.Info()
		if err != nil {
			return nil, 0, err
		}
		s := segment{dir: dir, number: number, bytes: info.Size()}
		// A summary of nothing was made without reading the blocks.
		if head, _, err := s.readHeading(); err == nil && head.span != noSpan {
			s.span, s.damaged = head.span, head.Damaged || s.bytes == 0
		} else if err := s.summarizeAgain(reachedMs, info.ModTime().UnixMilli()); err != nil {
			slog.Warn("cannot sum up a part of the record of replies", "cause", err)
		}
		if segments = append(segments, s); s.span != anySpan {
			reachedMs = s.span.UntilMs
		}
	}
	return segments, next, nil
}

func (s *segment) readHeading() (head heading, rest []byte, _ error) {
	data, err := os.ReadFile(s.path(summarySuffix))
	if err != nil {
		return head, nil, err
	}
	s.summaryBytes = int64(len(data))
	first, rest, _ := bytes.Cut(data, []byte("\n"))
	err = json.Unmarshal(first, &head)
	return head, rest, err
}

func (s *segment) readSummary(into *Summary) error {
	head, rest, err := s.readHeading()
	if err == nil {
		err = json.Unmarshal(rest, into)
	}
	if r, c := &into.Refusals, &into.Costs; !head.TellsOfCuts {
		r.Undercounted = max(len(r.Stations), len(r.Sensors), len(r.Clients)) == maxRanked
		c.Undercounted = max(len(c.Questions), len(c.Clients)) == maxRanked
	}
	return err
}

func (s *segment) writeSummary(total *Tally, x *index) error {
	packed, packErr := x.pack()
	var out bytes.Buffer
	lines := json.NewEncoder(&out)
	if err := errors.Join(packErr, lines.Encode(heading{s.span, s.damaged, true, packed}), lines.Encode(total.part(mostSavedBytes))); err != nil {
		return err
	}
	s.summaryBytes = int64(out.Len())
	var syncErr error
	if s.bytes > 0 { // A summary that outlived some of its blocks would hide their loss.
		syncErr = syncFile(s.path(blocksSuffix))
	}
	return errors.Join(syncErr, renameio.WriteFile(s.path(summarySuffix), out.Bytes(), 0o600))
}

// summarizeAgain takes a lost end to lie between the last record before it and the file's last change.
// If the file cannot be read it writes nothing, and leaves every search to try for itself.
func (s *segment) summarizeAgain(reachedMs, changedMs int64) error {
	blocks, whole, err := s.blocks()
	if err != nil {
		s.span = anySpan
		return err
	}
	var total Tally
	var x index
	s.span, s.damaged = noSpan, !whole
	for _, b := range blocks {
		records, err := b.decode(nil)
		s.span, s.damaged, reachedMs = s.span.with(b.span), s.damaged || err != nil, b.span.UntilMs
		total.count(records)
		x.add(records, b.span)
	}
	if !whole {
		s.span.FromMs, s.span.UntilMs = min(s.span.FromMs, reachedMs), max(s.span.UntilMs, reachedMs, changedMs)
	}
	return s.writeSummary(&total, &x)
}

// blocks reports false if some are lost, or their file has been deleted.
func (s *segment) blocks() (_ []block, whole bool, _ error) {
	if s.bytes == 0 {
		return nil, false, nil
	}
	data, err := os.ReadFile(s.path(blocksSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	blocks, whole := splitBlocks(data[:min(int64(len(data)), s.bytes)])
	return blocks, whole && int64(len(data)) >= s.bytes, nil
}

// append adds the whole block or nothing. It does not wait for the disk, which the registry's log may share.
func (s *segment) append(block []byte, covered span) error {
	file, err := os.OpenFile(s.path(blocksSuffix), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(block)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Truncate(s.path(blocksSuffix), s.bytes))
	}
	s.bytes, s.span = s.bytes+int64(len(block)), s.span.with(covered)
	return nil
}

// widenGap drops the old summary first, so that the file's time tells where the gap ends if a new one does not fit.
func (s *segment) widenGap(missed span) error {
	s.span, s.damaged = s.span.with(missed), true
	blocks := s.path(blocksSuffix)
	err := errors.Join(removeFile(s.path(summarySuffix)), os.WriteFile(blocks, nil, 0o600), s.writeSummary(new(Tally), new(index)), syncFile(blocks))
	s.unsaved = err != nil
	return err
}

// remove takes the summary first, since one that is missing is made again, but one that is left over would stay.
func (s *segment) remove() error {
	if err := removeFile(s.path(summarySuffix)); err != nil {
		return err
	}
	return removeFile(s.path(blocksSuffix))
}

func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
