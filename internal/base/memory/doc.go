// Package memory says how much a process can have. It has the kernel hand over a large heap cheaply, and before it is needed.
package memory
