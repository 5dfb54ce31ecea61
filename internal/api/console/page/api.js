// @ts-check
// The Connect protocol in JSON, and the bearer token that goes with each call.

/**
 * Nodes serve all but the forecast, which only the relay does.
 * @param {string} procedure
 */
const pathOf = procedure => `driftdesk.v1.${procedure === 'ForecastRush' ? 'Forecast' : 'Driftdesk'}Service/${procedure}`

/** The flag of a stream's last envelope. */
const endOfStream = 2

export class ApiError extends Error {
  /** @param {{code?: string, message?: string}} error */
  constructor({ code = 'unavailable', message = 'the node did not answer' }) {
    super(message)
    this.code = code
  }
}

// A relay's key is worth nothing once the relay has ended, so all tabs share it. An operator's own token stays in one tab.
const token = () => sessionStorage.getItem('token') ?? localStorage.getItem('key')

export const signedIn = () => token() !== null

/** @param {string} text */
export const useToken = text => sessionStorage.setItem('token', text)

/** @param {string} code from a link that `driftdesk console` printed */
export async function redeem(code) {
  const response = await send('session', { method: 'POST', headers: { Authorization: `Bearer ${code}` } })
  localStorage.setItem('key', await response.text())
  sessionStorage.removeItem('token')
}

export async function signOut() {
  const key = localStorage.getItem('key')
  sessionStorage.removeItem('token')
  localStorage.removeItem('key')
  if (key) await send('session', { method: 'DELETE', headers: { Authorization: `Bearer ${key}` } }).catch(() => {})
}

/** @param {string} path @param {RequestInit} init */
async function send(path, init) {
  const response = await fetch(path, { ...init, credentials: 'omit', redirect: 'error' }).catch(() => {
    throw new ApiError({ message: `${location.host} does not answer` })
  })
  if (!response.ok) throw new ApiError(await response.json().catch(() => ({ message: `${response.status} ${response.statusText}` })))
  return response
}

/** @param {string} procedure @param {string} type @param {BodyInit} body @param {AbortSignal} [signal] */
const post = (procedure, type, body, signal) =>
  send(pathOf(procedure), { method: 'POST', headers: { Authorization: `Bearer ${token()}`, 'Content-Type': type }, body, signal })

/**
 * @template {keyof Procedures} P
 * @param {P} procedure @param {Procedures[P][0]} request @param {AbortSignal} [signal]
 * @returns {Promise<Procedures[P][1]>}
 */
export async function call(procedure, request, signal) {
  return (await post(procedure, 'application/json', JSON.stringify(request), signal)).json()
}

/**
 * Ends only by throwing. Each envelope is a byte of flags, a big-endian length of four bytes, and JSON.
 * @param {AbortSignal} signal
 * @returns {AsyncGenerator<News>}
 */
export async function* watchSites(signal) {
  const response = await post('WatchSites', 'application/connect+json', new Blob([new Uint8Array([0, 0, 0, 0, 2]), '{}']), signal)
  const reader = /** @type {ReadableStream<Uint8Array>} */ (response.body).getReader()
  let held = new Uint8Array()
  /** @param {number} length */
  async function take(length) {
    while (held.length < length) {
      const { value } = await reader.read().catch(() => ({ value: undefined }))
      if (!value) throw new ApiError({ message: 'the connection was lost' })
      const joined = new Uint8Array(held.length + value.length)
      joined.set(held)
      joined.set(value, held.length)
      held = joined
    }
    const taken = held.slice(0, length)
    held = held.subarray(length)
    return taken
  }
  for (;;) {
    const header = new DataView((await take(5)).buffer)
    const message = JSON.parse(new TextDecoder().decode(await take(header.getUint32(1))))
    if (header.getUint8(0) & endOfStream) throw new ApiError(message.error ?? {})
    yield message
  }
}
