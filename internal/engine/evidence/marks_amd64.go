package evidence

// markWords fills each word from 32 keys.
//
//go:noescape
func markWords(words []uint64, c Cut, keys []Key)
