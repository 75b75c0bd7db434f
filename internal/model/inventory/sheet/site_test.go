package sheet

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// scattered has v's stations in turn in three partitions.
func scattered(v *inventory.Inventory) *inventory.Site {
	moves := map[string]uint64{}
	for i, station := range v.Stations {
		moves[station.Name] = uint64(3 - i%3)
	}
	return testtool.MustGet(inventory.SiteOf(v).Moved(moves))
}

// readEitherWay has every test of a guard also show that the guard does not depend on where the site is cut.
func readEitherWay(v *inventory.Inventory, file io.Reader, read func(*inventory.Site, io.Reader) (*inventory.Site, error)) (*inventory.Inventory, error) {
	text := testtool.MustGet(io.ReadAll(file))
	whole, err := read(inventory.SiteOf(v), bytes.NewReader(text))
	split, splitErr := read(scattered(v), bytes.NewReader(text))
	if (err == nil) != (splitErr == nil) || err == nil && !whole.Slices()[0].HasDigest(split.Digest()) {
		panic(fmt.Sprintf("a split site reads this otherwise (%v) than a whole one (%v):\n%s", splitErr, err, text))
	}
	if err != nil {
		return nil, err
	}
	return whole.Slices()[0], nil
}

func readNext(v *inventory.Inventory, file io.Reader) (*inventory.Inventory, error) {
	return readEitherWay(v, file, func(site *inventory.Site, file io.Reader) (*inventory.Site, error) {
		next, err := ReadNext(site, file)
		if err != nil {
			return nil, err
		}
		return inventory.SiteOf(next), nil
	})
}

func readPatch(v *inventory.Inventory, file io.Reader) (patch *inventory.Patch, next *inventory.Inventory, err error) {
	next, err = readEitherWay(v, file, func(site *inventory.Site, file io.Reader) (next *inventory.Site, err error) {
		patch, next, err = ReadPatch(site, file)
		return next, err
	})
	return patch, next, err
}

func TestPatchIsJudgedByOtherPartitions(t *testing.T) {
	site := scattered(mustRead(t, "id,station,quantity,unit,min,max,source,town\na,n,load,kW,0,9,modbus://meter/holding/5?type=int32,Oslo\nb,s,load,kW,0,9,modbus://meter/holding/5?type=int32,Bergen\n"))
	for patch, want := range map[string]string{
		"id,town\nb,OSLO\n": "letter case", "id,station\nb,N\n": "letter case", "id,unit\nb,MW\n": "mixed units", "id,station\nb,n\n": "is read by sensor",
	} {
		if _, _, err := ReadPatch(site, strings.NewReader(patch)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, not %q", patch, err, want)
		}
	}
}
