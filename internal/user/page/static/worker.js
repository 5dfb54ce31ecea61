// @ts-check
// Runs the Go client. In a worker it neither holds up drawing, nor is slowed with its tab's timers.

import './wasm_exec.js'

/** @param {string} file */
async function get(file) {
  const response = await fetch(file)
  if (!response.ok) throw new Error(await response.text())
  return response
}

let message = 'Its client has stopped.'
try {
  const go = new Go()
  const [{ instance }, settings] = await Promise.all([WebAssembly.instantiateStreaming(get('client.wasm'), go.importObject), get('cluster.toml')])
  go.argv.push(await settings.text())
  await go.run(instance)
} catch (error) {
  message = /** @type {Error} */ (error).message
}
postMessage({ id: 0, failure: { code: 'internal', message } })
