// @ts-check
// The page's side of its worker.

/** @typedef {import('./protocol').Methods} Methods */

export class Failure extends Error {
  /** @param {{code: string, message: string}} failure */
  constructor({ code, message }) {
    super(message)
    this.code = code
  }

  /** @param {unknown} error */
  static of(error) {
    return error instanceof Failure ? error : new Failure({ code: 'unknown', message: error instanceof Error ? error.message : String(error) })
  }

  /** The credential does not open what was asked for, and asking again will not help. */
  get shutOut() {
    return ['unauthenticated', 'permission_denied', 'not_found', 'invalid_argument'].includes(this.code)
  }
}

const script = '/page/worker.js'
const policy = Reflect.get(window, 'trustedTypes')?.createPolicy('worker', { createScriptURL: () => script })
const worker = new Worker(policy?.createScriptURL('') ?? script, { type: 'module' })

/** @type {Map<number, {resolve: (result: any) => void, reject: (failure: Failure) => void}>} */
const pending = new Map()
let requests = 0

const farewellWithin = 1000
/** @type {Promise<unknown> | undefined} the end of the latest visit */
let visited

/** @param {number} id */
const answerTo = id => new Promise((resolve, reject) => pending.set(id, { resolve, reject }))

/** @param {import('./protocol').Answer} answer */
function settle({ id, result, failure }) {
  if (failure) pending.get(id)?.reject(new Failure(failure))
  else pending.get(id)?.resolve(result)
  pending.delete(id)
}
worker.addEventListener('message', ({ data }) => settle(data))
worker.onerror = () => settle({ id: 0, result: null, failure: { code: 'internal', message: 'Its client could not be loaded.' } })

export const started = answerTo(0)

/** Fails if the worker does, and otherwise never ends. */
export const running = started.then(() => answerTo(0))

/**
 * @template {keyof Methods} M
 * @param {M} method @param {Methods[M][0]} body @param {Transferable[]} transferred
 * @returns {Promise<Methods[M][1]>}
 */
export async function ask(method, body, ...transferred) {
  await started
  worker.postMessage({ id: ++requests, method, body }, transferred)
  const answer = answerTo(requests)
  if (method === 'visit') visited = answer.catch(() => {})
  return answer
}

/** Ends the worker, which holds the token, once a visit that has been left has had time to say so. */
export async function stop() {
  await Promise.race([visited, new Promise(resolve => setTimeout(resolve, farewellWithin))])
  worker.terminate()
}
