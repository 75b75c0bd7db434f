package main

import (
	"bytes"
	"fmt"
	"os"

	"halden.example/bracket/internal/inventory"
)

func readInventoryFile(path string) (*inventory.Inventory, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	sensors, err := inventory.Read(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return sensors, nil
}
