package main

import (
	"log"
	"os"

	"github.com/driftdesk/driftdesk/internal/user/page"
)

// In a browser the program is only the client behind the users' page.
func main() { log.Fatal(page.Run(os.Args[1])) }
