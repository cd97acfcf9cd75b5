// Links libc without cgo, as programs that use purego do. Its heap is mapped by inline calls.
package main

//go:cgo_import_dynamic _ _ "libc.so.6"

func main() {}
