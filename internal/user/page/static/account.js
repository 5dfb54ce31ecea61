// @ts-check
// Signing in and out. The token stays in this browser: for as long as the tab is open, or if the user asks until they sign out.

import { ask, Failure } from './client.js'
import { field, find, say, showView, sleep } from './dom.js'
import { whyNotFound, whySignedOut } from './words.js'

const key = 'token', longestFile = 64 << 10

/** The tick belongs to one token, so that nobody inherits it from the person before. */
export const isRemembered = () => localStorage.getItem(key) === sessionStorage.getItem(key)

/** @param {boolean} wanted */
export function remember(wanted) {
  if (wanted) localStorage.setItem(key, sessionStorage.getItem(key) ?? '')
  else if (isRemembered()) localStorage.removeItem(key)
}

// A tab that is closed, unloaded or at another address hears nothing, and yet keeps its storage. So a token is noted with the last sign-out before it.
const signedOut = 'signed out'
const lastSignOut = () => localStorage.getItem(signedOut) ?? ''

const tabs = new BroadcastChannel('sign out')
tabs.onmessage = leave

function leave() {
  sessionStorage.clear()
  location.replace('/')
}

export function signOut() {
  localStorage.removeItem(key)
  localStorage.setItem(signedOut, String(Math.random()))
  tabs.postMessage(null)
  leave()
}

/** Returns what the user has, once the cluster has taken their token. */
export async function signIn() {
  if (sessionStorage.getItem(signedOut) !== lastSignOut()) sessionStorage.clear()
  let offered = sessionStorage.getItem(key) ?? localStorage.getItem(key)
  if (location.hash.startsWith('#token=')) {
    offered = location.href
    history.replaceState(null, '', '/')
  }
  for (; ; offered = null) {
    try {
      const token = await ask('signIn', offered ?? await prompt())
      sessionStorage.setItem(key, token)
      sessionStorage.setItem(signedOut, lastSignOut())
      const own = await list()
      if (field('#remember').checked) remember(true)
      return own
    } catch (error) {
      const failure = Failure.of(error)
      if (!failure.shutOut) throw failure
      if (localStorage.getItem(key) === offered) localStorage.removeItem(key)
      sessionStorage.removeItem(key)
      say('#sign-in-trouble', whySignedOut(failure))
    }
  }
}

/** @returns {Promise<string>} a link, or a file's text */
function prompt() {
  showView('sign-in')
  const file = field('#file'), link = field('#link')
  file.value = link.value = ''
  field('#remember').checked = false
  find('#choose').onclick = () => file.click()
  return new Promise(resolve => {
    /** @param {FileList | null | undefined} files */
    const take = files => files?.length && resolve(files[0].size > longestFile ? '' : files[0].text())
    file.onchange = () => take(file.files)
    find('#sign-in').ondragover = event => event.preventDefault()
    find('#sign-in').ondrop = event => {
      event.preventDefault()
      take(event.dataTransfer?.files)
    }
    find('#sign-in-form').onsubmit = event => {
      event.preventDefault()
      resolve(link.value)
    }
  })
}

async function list() {
  showView('waiting')
  say('#waiting-title', 'Finding your desktops…')
  say('#waiting-text', '')
  const late = setTimeout(() => {
    say('#waiting-text', 'Driftdesk is not answering yet, and this page keeps trying. If your network is fine and this lasts, tell your help desk.')
    find('#waiting-leave').hidden = false
  }, 6000)
  try {
    for (let rest = 1; ; await sleep(rest = Math.min(1.5 * rest, 15))) {
      try {
        return await ask('ListOwnDesktops', {})
      } catch (error) {
        const failure = Failure.of(error)
        if (failure.shutOut) throw failure
        clearTimeout(late)
        find('#waiting-leave').hidden = false
        say('#waiting-text', whyNotFound(failure))
      }
    }
  } finally {
    clearTimeout(late)
  }
}
