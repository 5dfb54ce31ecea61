// @ts-check
// Signing in at the cluster's provider. The sign-in is this tab's alone, and lasts through a reload.

import { ask, Failure } from './client.js'

/** Leaves the page for the provider's, which sends the browser back here. */
export async function goToProvider() {
  const { address, pending } = await ask('goToProvider', `${location.origin}/`)
  sessionStorage.setItem('pending', pending)
  location.assign(address)
}

export const usesProvider = () => sessionStorage.getItem('sign-in') !== null

export const forgetSignIn = () => sessionStorage.removeItem('sign-in')

/** @param {string} name */
function take(name) {
  const value = sessionStorage.getItem(name)
  sessionStorage.removeItem(name)
  return value
}

/**
 * A tab that is duplicated has a copy of the sign-in, and a provider ends one that two tabs renew. So one holds a lock while it lives.
 * @returns {Promise<boolean>} whether this is that one
 */
const claim = () => new Promise(resolve => {
  const late = new AbortController()
  setTimeout(() => late.abort(), 3000)
  navigator.locks.request(`sign-in ${sessionStorage.getItem('tab')}`, { signal: late.signal }, () => {
    resolve(true)
    return new Promise(() => {})
  }).catch(() => resolve(false))
})

/** Gives the worker the sign-in that the provider has just sent back, or this tab's earlier one. Returns whether there was either. */
export async function resumeSignIn() {
  const pending = take('pending'), ended = take('ended'), query = pending ? location.search.slice(1) : ''
  history.replaceState(null, '', `/${location.hash}`)
  if (ended) throw new Failure(JSON.parse(ended))
  if (query) sessionStorage.setItem('tab', crypto.randomUUID())
  const kept = query ? pending : sessionStorage.getItem('sign-in')
  if (!kept || !await claim()) {
    forgetSignIn()
    return false
  }
  const { port1, port2 } = new MessageChannel()
  /** @param {MessageEvent<import('./protocol').SignInNews>} event */
  port1.onmessage = ({ data }) => {
    if (!usesProvider()) return
    if ('state' in data) return sessionStorage.setItem('sign-in', data.state)
    sessionStorage.setItem('ended', JSON.stringify(data.ended))
    location.replace('/')
  }
  if (query) sessionStorage.setItem('sign-in', '')
  await ask('takeSignIn', { kept, query, port: port2 }, port2)
  return true
}
