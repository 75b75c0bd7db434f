//go:build !amd64

package evidence

func markWords(words []uint64, c Cut, keys []Key) {
	for i := range words {
		words[i] = markWord(c, keys[32*i:][:32])
	}
}
