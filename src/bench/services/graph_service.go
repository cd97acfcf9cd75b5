// The service that graph_service.h describes, with a goroutine for each connection.
package main

// With cgo the runtime maps its heap through libc, as far memory requires.

import "C"

import (
	"bufio"
	"log"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
)

type post struct {
	text string
}

type vertex struct {
	name  string
	post  *post
	edges []*vertex
}

var vertices = map[int]*vertex{}

func number(word string) int {
	value, err := strconv.Atoi(word)
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func walk(start *vertex, from, fan, next int) string {
	found := []string{start.post.text}
	for _, neighbour := range start.edges[from : from+fan] {
		found = append(found, neighbour.name)
		for j := 0; j < next && j < len(neighbour.edges); j++ {
			found = append(found, neighbour.edges[j].name)
		}
	}
	return strings.Join(found, " ") + "\n"
}

func answer(words []string) string {
	switch words[0] {
	case "walk":
		return walk(vertices[number(words[1])], number(words[2]), number(words[3]), number(words[4]))
	case "collect":
		runtime.GC()
		return strconv.Itoa(len(vertices)) + "\n"
	case "add":
		vertices[number(words[1])] = &vertex{name: words[2]}
	case "post":
		vertices[number(words[1])].post = &post{words[2]}
	case "link":
		edges := make([]*vertex, len(words)-2)
		for i := range edges {
			edges[i] = vertices[number(words[i+2])]
		}
		vertices[number(words[1])].edges = edges
	}
	return ""
}

func serve(connection net.Conn) {
	defer connection.Close()
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		if reply := answer(strings.Fields(lines.Text())); reply != "" {
			if _, err := connection.Write([]byte(reply)); err != nil {
				return
			}
		}
	}
}

func main() {
	listener, err := net.Listen("unix", os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	for {
		connection, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		go serve(connection)
	}
}
