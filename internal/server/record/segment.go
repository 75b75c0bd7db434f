package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
)

// The number in the suffix is the format's.
const blocksSuffix, summarySuffix = ".replies-1", ".summary"

// segment is a file of blocks. Once no more will be added it has a summary file: its span and its Summary, as two lines of JSON.
type segment struct {
	dir    string
	number int
	span   span
	// bytes is the length of its blocks, and summaryBytes that of its summary.
	bytes, summaryBytes int64
}

func (s *segment) path(suffix string) string {
	return filepath.Join(s.dir, fmt.Sprintf("%010d%s", s.number, suffix))
}

// loadSegments gives them oldest first. It makes the summaries that a crash left unwritten.
func loadSegments(dir string) (segments []segment, _ error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		name, _ := strings.CutSuffix(file.Name(), blocksSuffix)
		number, notSegment := strconv.Atoi(name)
		info, gone := file.Info()
		if notSegment != nil || gone != nil {
			continue
		}
		s := segment{dir: dir, number: number, bytes: info.Size()}
		if s.readSummary(nil) != nil {
			err = errors.Join(err, s.summarizeAgain())
		}
		segments = append(segments, s)
	}
	return segments, err
}

func (s *segment) readSummary(into *Summary) error {
	data, err := os.ReadFile(s.path(summarySuffix))
	if err != nil {
		return err
	}
	s.summaryBytes = int64(len(data))
	first, second, _ := bytes.Cut(data, []byte("\n"))
	if into == nil {
		return json.Unmarshal(first, &s.span)
	}
	return json.Unmarshal(second, into)
}

func (s *segment) writeSummary(summary *Summary) error {
	var out bytes.Buffer
	lines := json.NewEncoder(&out)
	if err := errors.Join(lines.Encode(s.span), lines.Encode(summary)); err != nil {
		return err
	}
	s.summaryBytes = int64(out.Len())
	return renameio.WriteFile(s.path(summarySuffix), out.Bytes(), 0o600)
}

func (s *segment) summarizeAgain() error {
	var total Tally
	s.span = noSpan
	blocks, _ := s.blocks()
	for _, b := range blocks {
		s.span = s.span.with(b.span)
		records, _ := b.decode(nil) // A search that meets the damage tells of it.
		total.count(records)
	}
	return s.writeSummary(total.Summary())
}

// blocks reports false if some cannot be read. A segment that has just been deleted for its age has none.
func (s *segment) blocks() (_ []block, whole bool) {
	data, err := os.ReadFile(s.path(blocksSuffix))
	if err != nil {
		return nil, errors.Is(err, fs.ErrNotExist)
	}
	return splitBlocks(data[:min(int64(len(data)), s.bytes)])
}

// append does not wait for the disk, which the registry's log may share.
func (s *segment) append(block []byte, covered span) error {
	file, err := os.OpenFile(s.path(blocksSuffix), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	n, err := file.Write(block)
	s.bytes, s.span = s.bytes+int64(n), s.span.with(covered)
	return errors.Join(err, file.Close())
}

// remove takes the summary first, since one that is missing is made again, but one that is left over would stay.
func (s *segment) remove() error {
	for _, suffix := range []string{summarySuffix, blocksSuffix} {
		if err := os.Remove(s.path(suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
