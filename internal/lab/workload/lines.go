package workload

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

const blockSize = 1 << 20

// parseLines parses each line of a file that is not blank, on all cores, and returns the results in order.
func parseLines[T any](path string, parse func(line []byte) (T, error)) ([]T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	var results []*[]T
	reader := bufio.NewReader(file)
	for next := 1; err == nil; {
		var block []byte
		block, err = readBlock(reader)
		first, parsed := next, new([]T)
		next += bytes.Count(block, []byte{'\n'})
		results = append(results, parsed)
		workers.Go(func() error {
			number := first - 1
			for line := range bytes.Lines(block) {
				number++
				if line = bytes.TrimSpace(line); len(line) == 0 {
					continue
				}
				item, err := parse(line)
				if err != nil {
					return fmt.Errorf("%s line %d: %w", path, number, err)
				}
				*parsed = append(*parsed, item)
			}
			return nil
		})
	}
	if failed := workers.Wait(); failed != nil {
		return nil, failed
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	blocks := make([][]T, len(results))
	for i, parsed := range results {
		blocks[i] = *parsed
	}
	return slices.Concat(blocks...), nil
}

// readBlock reads about blockSize bytes, up to the end of a line. The last block comes with io.EOF.
func readBlock(r *bufio.Reader) ([]byte, error) {
	block := make([]byte, blockSize, blockSize+blockSize/16)
	n, err := io.ReadFull(r, block)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = io.EOF
	}
	if err != nil {
		return block[:n], err
	}
	rest, err := r.ReadBytes('\n')
	return append(block, rest...), err
}
