package placement

//go:generate go tool msgp -file wish.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Wish

// Wish is what a replica asks of the registry's leader. It is void once the partition has changed.
type Wish struct {
	Era, Partition, Changed uint64
	// Renew says that no majority has kept its evidence. Otherwise a majority of the present seats holds it all, so a move may go on.
	Renew bool
	// Above, unless it is zero, asks instead for a new era. The field has seen that generation, which every disk has lost.
	Above uint64
}
