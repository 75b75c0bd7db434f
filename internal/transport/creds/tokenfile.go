package creds

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// tokenHashes is the file admin-token.sha256: a line with the token's hash, empty if there is none,
// and then a line for each earlier token. Without those, an older file would look like a newer one.
//
// They must be in this file, which is the only one that is copied. But a release that a site may go back to takes
// all of it, less the white space around, for the one hash. So an earlier token's is written in white space, a tab for each bit that is set.
// Form feeds around it keep an editor from trimming it.
type tokenHashes struct {
	current string
	revoked []string
}

// revokedPrefix marks an earlier token in a file that has it in hexadecimal.
const revokedPrefix = "revoked "

const hashBits = 8 * sha256.Size

var toBlanks, fromBlanks = strings.NewReplacer("0", " ", "1", "\t"), strings.NewReplacer(" ", "0", "\t", "1")

func inBlanks(hash string) string {
	number, _ := new(big.Int).SetString(hash, 16)
	return "\f" + toBlanks.Replace(fmt.Sprintf("%0*b", hashBits, number)) + "\f"
}

// inText undoes inBlanks for a line, and leaves any other as it is.
func inText(line string) string {
	blanks, found := strings.CutPrefix(strings.TrimRight(line, "\f\r\n"), "\f")
	if !found {
		return line
	}
	bits := fromBlanks.Replace(blanks)
	if number, ok := new(big.Int).SetString(bits, 2); ok && len(bits) == hashBits {
		return fmt.Sprintf("%s%0*x", revokedPrefix, 2*sha256.Size, number)
	}
	return "a line of spaces and tabs that has been changed"
}

func readTokenHashes(dir string) (hashes tokenHashes, err error) {
	path := filepath.Join(dir, tokenHashFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return hashes, err
	}
	if len(text) == 0 { // With no token there is still an empty line.
		return hashes, fmt.Errorf("%s is damaged: it is empty", path)
	}
	for line := range strings.Lines(string(text)) {
		hash, revoked := strings.CutPrefix(strings.TrimSpace(inText(line)), revokedPrefix)
		switch sum, err := hex.DecodeString(hash); {
		case hash == "":
		case err != nil || len(sum) != sha256.Size:
			return tokenHashes{}, fmt.Errorf("%s is damaged: %.80q is not a token's hash", path, hash)
		case revoked:
			hashes.revoked = append(hashes.revoked, hash)
		default:
			hashes.current = hash
		}
	}
	return hashes, nil
}

// replacedBy returns the file's next content.
func (t tokenHashes) replacedBy(hash string) []byte {
	text := []byte(hash + "\n")
	for _, earlier := range slices.Concat(t.revoked, []string{t.current}) {
		if earlier != "" {
			text = fmt.Appendln(text, inBlanks(earlier))
		}
	}
	return text
}
