// @ts-check
// The worker that holds the WebSocket. It times each message as it arrives, and hands over all that it has
// whenever the page is ready. So a page that is slow to draw neither falls behind nor shows a false freeze.

/** In ms. A move freezes a desktop for a third of this at most. */
const silentAfter = 1500
const reconnectDelay = 500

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

/** @param {import('./protocol').Trouble} trouble */
const report = trouble => deliver({ at: performance.now(), trouble })

function restartWatchdog() {
  clearTimeout(watchdog)
  watchdog = setTimeout(() => report('silent'), silentAfter)
}

/**
 * A plain request goes first. It fails at once if nothing listens, and waits if only the desktop is missing.
 * A WebSocket cannot tell these apart, since a browser holds it back for seconds after a few have failed.
 */
async function connect() {
  try {
    await fetch('icon.svg', { method: 'HEAD' })
  } catch {
    restartWatchdog()
    report('refused')
    return
  }
  socket = new WebSocket(`ws://${location.host}/socket`)
  socket.onmessage = event => {
    restartWatchdog()
    deliver({ at: event.timeStamp, message: JSON.parse(event.data) })
  }
  socket.onclose = () => report('closed')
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
    socket?.send(JSON.stringify(order))
  }
}

restartWatchdog()
connect()

export {}
