// @ts-check
// What the page knows, and how old it is. Any change here asks for the page to be drawn again.

import { ApiError, call, signOut, signedIn, watchSites } from './api.js'

/** A node sends news every second. */
const oldAfter = 4000
const reconnectAfter = 8000
const retryAfter = 1000

/** An answer is old once the next is so long overdue. A call that is repeated less often is tried again this soon after an error. */
const overdueAfter = 10000
const lookEvery = 100

/**
 * A site as it was last heard. If it has never been, it has only names.
 * @typedef {Observation & {heard?: number, error?: string, silence?: Alarm}} Known
 */

export const cluster = {
  node: '', operator: '', role: '',
  /** @type {Known[]} */
  sites: [],
  /** Why there is no news, or why the browser was signed out. */
  trouble: '',
}

/** @param {Known} known */
export const isOld = known => Boolean(known.error) || Date.now() - (known.heard ?? 0) > oldAfter

/** @param {Known} known */
export const isSilent = known => Boolean(known.error) || known.heard !== undefined && !known.site.leader

/**
 * The API decides. This only keeps the page from offering what would be refused.
 * @param {'helpdesk' | 'admin'} role
 */
export const may = role => cluster.role === 'admin' || cluster.role === role

/** @type {() => void} */
let painter = () => {}
let due = false

export function redraw() {
  if (due) return
  due = true
  requestAnimationFrame(() => {
    due = false
    for (const p of polls.values()) p.wanted = false
    painter()
    for (const [key, p] of polls) {
      if (p.wanted) continue
      p.stop.abort()
      polls.delete(key)
    }
  })
}

/** @param {number} ms */
const sleep = ms => new Promise(resolve => setTimeout(resolve, ms))

/** @param {unknown} error */
export const explain = error => error instanceof Error ? error.message : String(error)

/** @param {News} news */
function hear({ node, operator, role, sites, observations }) {
  const known = new Map(cluster.sites.map(k => [k.site.name, k]))
  for (const o of observations) {
    const { name, error } = o.site
    const last = known.get(name)
    known.set(name, error ? { ...(last?.heard ? last : o), error, silence: o.site.alarmDetails?.[0] } : { ...o, heard: Date.now() })
  }
  Object.assign(cluster, { node, operator, role, trouble: '', sites: sites.map(name => known.get(name) ?? { site: { name } }) })
}

async function watch() {
  const stop = new AbortController()
  let watchdog = setTimeout(() => stop.abort(), reconnectAfter)
  try {
    for await (const news of watchSites(stop.signal)) {
      if (document.hidden || !signedIn()) break // a browser allows a host only six connections
      clearTimeout(watchdog)
      watchdog = setTimeout(() => stop.abort(), reconnectAfter)
      hear(news)
      redraw()
    }
  } catch (error) {
    if (error instanceof ApiError && ['unauthenticated', 'permission_denied'].includes(error.code)) await leave()
    cluster.trouble = explain(error)
    redraw()
    await sleep(retryAfter)
  } finally {
    clearTimeout(watchdog)
    stop.abort()
  }
}

export async function leave() {
  Object.assign(cluster, { node: '', operator: '', role: '', sites: [], trouble: '' })
  await signOut()
  redraw()
}

/**
 * Draws the page with paint whenever there is news, for ever.
 * @param {() => void} paint
 */
export async function run(paint) {
  painter = paint
  setInterval(redraw, 1000) // ages go on rising when nothing is heard
  for (redraw(); ; await sleep(100)) if (signedIn() && !document.hidden) await watch()
}

/**
 * The last answer, and why it no longer holds, such as the error of a call since.
 * @template T @typedef {{value?: T, heard?: number, error?: string}} Answer
 */

/** @type {Map<string, Answer<any> & {silent?: string, wanted: boolean, stop: AbortController}>} */
const polls = new Map()

export const silentSites = () => cluster.sites.filter(isSilent).map(k => k.site.name)

/** @param {string | undefined} site */
export const isSilentSite = site => silentSites().some(name => name === site)

const mostHearsay = 200

/**
 * Counts the desktops of the silent sites, or of one. For a site that this tab has never heard, it counts those that other sites know of.
 * @param {string} [only]
 */
export function silentDesktops(only) {
  const silent = cluster.sites.filter(k => isSilent(k) && (!only || k.site.name === only)), unheard = silent.filter(k => !k.heard).map(k => k.site.name)
  const request = { query: '', site: only ?? '', filter: 'DESKTOP_FILTER_UNREACHABLE', after: '', silentSites: silentSites(), limit: mostHearsay }
  const rumoured = unheard.length ? poll('SearchDesktops', request, overdueAfter).value?.desktops?.filter(d => unheard.includes(d.site)).length : 0
  return { known: silent.reduce((n, k) => n + (k.site.desktops ?? 0), rumoured ?? 0), more: unheard.length > 0 }
}

/**
 * Returns the latest answer to a call, which is repeated for as long as each drawing of the page asks for it.
 * It is repeated at once when a site falls silent or answers again, and when it has fallen due in a tab that comes back into view.
 * @template {keyof Procedures} P
 * @param {P} procedure @param {Procedures[P][0]} request @param {number} everyMs
 * @param {number} [hours] if given, each call is about this many hours before it
 * @param {string} [basis] is all else that the answer depends on; when it changes, the answer is dropped
 * @returns {Answer<Procedures[P][1]>}
 */
export function poll(procedure, request, everyMs, hours, basis) {
  const key = JSON.stringify([procedure, request, hours, basis])
  const p = polls.get(key) ?? { wanted: true, stop: new AbortController() }
  async function repeat() {
    let due = 0, asked = ''
    for (const { signal } = p.stop; !signal.aborted; await sleep(lookEvery)) {
      const silent = String(silentSites())
      if (document.hidden || Date.now() < due && silent === asked) continue
      asked = silent
      await call(procedure, hours ? { ...request, since: new Date(Date.now() - hours * 3600000).toISOString() } : request, signal).then(
        value => Object.assign(p, { value, silent, heard: Date.now(), error: undefined }),
        error => Object.assign(p, { error: explain(error) }))
      due = Date.now() + (p.error ? Math.min(Math.max(everyMs, retryAfter), overdueAfter) : everyMs)
      redraw()
    }
  }
  if (!polls.has(key)) repeat()
  polls.set(key, Object.assign(p, { wanted: true }))
  if (p.error || !p.heard) return p
  const silent = silentSites()
  if (everyMs > overdueAfter && p.silent !== String(silent)) return { ...p, error: `${silent.length ? `No answer from ${silent.join(', ')}` : 'Every site answers now'}. Asking again…` }
  return Date.now() > p.heard + everyMs + overdueAfter ? { ...p, error: 'Asking again…' } : p
}

/** The place is in the fragment, as #VIEW?KEY=VALUE, so that the back button and bookmarks work. */
export function place() {
  const [view, query] = location.hash.slice(1).split('?')
  return { view: view || 'overview', params: Object.fromEntries(/** @type {any} */ (new URLSearchParams(query))) }
}

/** @param {string} view @param {Record<string, string | undefined>} params */
export function href(view, params = {}) {
  const query = String(new URLSearchParams(/** @type {string[][]} */ (Object.entries(params).filter(([, value]) => value))))
  return `#${view}${query && '?'}${query}`
}

/**
 * Changes some of the place's parameters, with no step for the back button. A list starts again from its first page.
 * @param {Record<string, string>} change
 */
export function narrow(change) {
  const { view, params } = place()
  history.replaceState(null, '', href(view, { ...params, pages: '', limit: '', ...change }))
  redraw()
}
