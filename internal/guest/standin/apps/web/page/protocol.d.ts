// The messages of the WebSocket, as in protocol.go. Positions and lengths count bytes of UTF-8.

export interface Frame {
  number: number
  boot: string
  site: string
  roundTripMs: number
  saved: number
  branch?: string
  problem?: string
}

export interface Part {
  desktop: string
  id: string
  boot: string
  loaded?: number
  branches?: { id: string, from: number }[]
  revision: number
  offset: number
  text: string
  last: boolean
  capacity: number
}

export interface Message {
  frame?: Frame
  part?: Part
  applied?: number
}

export interface Edit {
  base: number
  at: number
  remove: number
  insert: string
}

// Between the page and its worker.

/** The socket has closed, the desktop has been silent for too long, or nothing listens at the page's address. */
export type Trouble = 'closed' | 'silent' | 'refused'

/** It has a message or a trouble. The time is the worker's, in ms. */
export interface Arrival {
  at: number
  message?: Message
  trouble?: Trouble
  /** What the command that served the page said as it ended. */
  why?: string
}

export type Order = 'reconnect' | 'more' | Edit

// From one load of the page to the next, in the same tab.

/** The last save that a tab has seen of a text that it had. */
export interface Save {
  revision: number
  boot: string
  branch?: string
}

/** The page that connect shows while the desktop is silent reads text and discarded too. */
export interface Keepsake {
  id: string
  name?: string
  text: string
  save: Save
  branches?: string[]
  /** If the text has typing that may not be saved, the desktop's texts on top of which it can be sent. */
  bases?: string[]
  conflict?: string
  wentBack: boolean
  newer?: boolean
  discarded?: string | string[]
}

/** A text that is shown under the notes. It is of the tab's own desktop, unless it names another. */
export interface Aside {
  text: string
  desktop?: Keepsake
}
