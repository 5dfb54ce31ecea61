// @ts-check
// The worker that holds the WebSocket. It times each message as it arrives, and hands over all that it has
// whenever the page is ready. So a page that is slow to draw neither falls behind nor shows a false freeze.

/** In ms. A move freezes a desktop for a third of this at most. */
const silentAfter = 1500
const reconnectDelay = 500

/** An edit that inserts more bytes than this goes in pieces. A message must fit the desktop's buffer, however it is escaped. */
const longestInsert = 2000, pieceSize = 8000

/** @type {WebSocket | undefined} */
let socket
/** @type {import('./protocol').Arrival[]} */
let arrivals = []
let ready = true
let watchdog = 0

/** @param {import('./protocol').Arrival[]} news */
function deliver(...news) {
  arrivals.push(...news)
  if (!ready || arrivals.length === 0) return
  postMessage(arrivals)
  arrivals = []
  ready = false
}

/**
 * @param {import('./protocol').Trouble} trouble
 * @param {string} [why]
 */
const report = (trouble, why) => deliver({ at: performance.now(), trouble, why })

function restartWatchdog() {
  clearTimeout(watchdog)
  watchdog = setTimeout(() => report('silent'), silentAfter)
}

/**
 * A plain request goes first. It fails at once if nothing listens, and waits if only the desktop is missing.
 * A command that is ending answers it with the reason. A WebSocket cannot tell these apart, since a browser holds it back for seconds after a few have failed.
 */
async function connect() {
  const why = await fetch('icon.svg').then(async answer => answer.ok ? undefined : answer.text()).catch(() => '')
  if (why !== undefined) {
    restartWatchdog()
    report('refused', why)
    return
  }
  socket = new WebSocket(`ws://${location.host}/socket`)
  socket.onmessage = event => {
    restartWatchdog()
    deliver({ at: event.timeStamp, message: JSON.parse(event.data) })
  }
  socket.onclose = () => report('closed')
}

/** @param {import('./protocol').Edit} edit is sent as protocol.go says */
function send(edit) {
  const insert = new TextEncoder().encode(edit.insert)
  if (insert.length <= longestInsert) return socket?.send(JSON.stringify(edit))
  for (let offset = 0; offset < insert.length; offset += pieceSize) {
    const text = insert.subarray(offset, offset + pieceSize), piece = new Uint8Array(24 + text.length), head = new DataView(piece.buffer)
    head.setBigUint64(0, BigInt(edit.base))
    for (const [i, number] of [edit.at, edit.remove, offset, insert.length].entries()) head.setUint32(8 + 4 * i, number)
    piece.set(text, 24)
    socket?.send(piece)
  }
}

/**
 * Only the page asks for a new socket, once it knows that the last has closed. So no edit for one socket reaches the next.
 * @param {MessageEvent<import('./protocol').Order>} event
 */
onmessage = ({ data: order }) => {
  if (order === 'reconnect') {
    setTimeout(connect, reconnectDelay)
  } else if (order === 'more') {
    ready = true
    deliver()
  } else {
    send(order)
  }
}

restartWatchdog()
connect()

export {}
