// The program that habits.h describes.
package main

// With cgo the runtime maps its heap through libc, as far memory requires.

import "C"

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand"
	"time"
)

const page, tableSize = 4096, 256 << 20

var (
	data       = bytes.Repeat([]byte{1}, 16<<20)
	emptyTable []byte
	dice       *rand.Rand
	sum        uint64
)

func drawSize(least, doublings int) int {
	return least << bits.TrailingZeros32(dice.Uint32()|1<<doublings)
}

func written(size int) []byte {
	block := make([]byte, size)
	for at, value := 0, byte(dice.Int()); at < size; at, value = at+page, value+1 {
		block[at] = value
	}
	return block
}

func read(block []byte) {
	for at := 0; at < len(block); at += page {
		sum += uint64(block[at])
	}
}

func readData() { sum += uint64(data[dice.Intn(len(data))]) }

func useBuffer() { read(written(drawSize(64<<10, 10))) }

func makeWave() {
	objects := make([][]byte, 100_000)
	for i := range objects {
		objects[i] = written(drawSize(64, 6))
	}
	for _, object := range objects {
		read(object)
	}
}

func writeSparsely() {
	table := make([]byte, tableSize)
	var places [2000]int
	for i := range places {
		places[i] = dice.Intn(tableSize)
		table[places[i]] = byte(places[i])
		for j := 0; j < 20; j++ {
			readData()
		}
	}
	for _, place := range places {
		sum += uint64(table[place])
	}
}

func readUnwritten() {
	if emptyTable == nil {
		emptyTable = make([]byte, tableSize)
	}
	for i := 0; i < 1000; i++ {
		sum += uint64(emptyTable[dice.Intn(tableSize)])
		readData()
	}
}

func growColumns() {
	var columns [12][]byte
	rows := written(64 << 10)
	for i := 0; i < 64*len(columns); i++ {
		columns[i%len(columns)] = append(columns[i%len(columns)], rows...)
	}
	for _, column := range columns {
		read(column)
	}
}

func descend(depth int) uint64 {
	if depth == 0 {
		return uint64(dice.Intn(256))
	}
	return descend(depth-1) + 1
}

// A new goroutine's stack is small, and is copied each time that it doubles.
func recurse() {
	found := make(chan uint64)
	go func() { found <- descend(drawSize(400, 4)) }()
	sum += <-found
}

func main() {
	habits := map[string]func(){"buffers": useBuffer, "waves": makeWave, "sparse": writeSparsely,
		"unwritten": readUnwritten, "grow": growColumns, "recursion": recurse}
	for {
		var habit string
		var steps, seed int64
		if _, err := fmt.Scanln(&habit, &steps, &seed); err != nil {
			return
		}
		dice, sum = rand.New(rand.NewSource(seed)), 0
		start := time.Now()
		for step := habits[habit]; steps > 0; steps-- {
			step()
		}
		fmt.Println(sum, time.Since(start).Nanoseconds())
	}
}
