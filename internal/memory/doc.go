// Package memory has the kernel hand over a large heap cheaply, and before it is needed.
package memory
