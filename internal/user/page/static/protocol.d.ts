// What the page and its worker say to each other. The worker's side is the Go code in the folder above.

/** The parts of the API's messages that the page reads, as Protobuf's JSON has them. */
export interface Desktop {
  name: string
  user: string
  site: string
  state: string
  poweredOff?: boolean
  trouble?: string
  failsOver?: string
  pin?: {}
  sleepAfter?: string
  awakeUntil?: string
  homeSite?: string
  workSite?: string
  moves?: { to: string, state: string }[]
  bookings?: Booking[]
  stalls?: { ended: string, rebooted?: boolean }[]
}

export interface Booking { date: string, site?: string, home?: boolean, cancel?: boolean }

export interface Own { desktops: { name: string, user: string }[], sites: string[], unreachableSites?: string[] }

/** Each request's body and result. */
export interface Methods {
  /** Takes a client file's text or a token, and gives the token. */
  signIn: [string, string]
  /** Posts each Happening to the port until it is sent null. Dead are the sessions of tabs that have closed. */
  visit: [{ desktop: string, port: MessagePort, dead: string[] }, null]
  ListOwnDesktops: [{}, Own]
  GetDesktop: [{ name: string }, { desktop: Desktop, revision: string }]
  StartDesktop: [{ name: string }, {}]
  RestartDesktop: [{ name: string, seen: string }, {}]
  StayAwake: [{ name: string, length: string }, { desktop: Desktop }]
  Book: [{ name: string, seen: string, timeZone: string, bookings: Booking[] }, {}]
}

/** The code is one of Connect's, or kept_out. The answer with ID 0 says that the worker has started. */
export interface Answer { id: number, result: any, failure?: { code: string, message: string } | null }

export type Happening =
  | { kind: 'located' | 'measured' | 'requested', site: string, ms: number }
  | { kind: 'refused', site: string }
  | { kind: 'lull', late: boolean }
  | { kind: 'silent' | 'answering' | 'rebooted' | 'forgotten' }
  | { kind: 'expiring', expires: number }
  | { kind: 'routed', gateway: string }
  | { kind: 'session' | 'watched', text: string }
  /** A new connection to the screen. Its port carries bytes both ways, and then null. */
  | { kind: 'screen', port: MessagePort }
