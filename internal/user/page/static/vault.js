// @ts-check
// Keeps a token for as long as its tab is open, or if the user asks until they sign out.
//
// A browser keeps the storage of a tab that is closed or asleep, and no other tab can reach that. So a token is stored only under a seal.
// All tabs share the seal's key, and signing out destroys it.

import { currentSeal, lastSignOut, noteSignOut } from './seal.js'

/** @typedef {import('./seal.js').Seal} Seal */

const item = 'sealed token', nonceLength = 12

/** Release 6 kept tokens here, with no seal. */
const plainItem = 'token'

/** @param {Uint8Array} bytes */
const encode = bytes => btoa(String.fromCharCode(...bytes))
/** @param {string} text */
const decode = text => Uint8Array.from(atob(text), character => character.charCodeAt(0))
/** @param {Seal} seal */
const keyOf = seal => crypto.subtle.importKey('raw', seal.key, 'AES-GCM', false, ['encrypt', 'decrypt'])

/** @type {{sealed: string, after: string} | undefined} this tab's */
let own
let remembered = false, open = true

/** @param {Storage} storage @param {Seal} seal */
async function unseal(storage, seal) {
  try {
    const bytes = decode(storage.getItem(item) ?? ''), key = await keyOf(seal)
    return new TextDecoder().decode(await crypto.subtle.decrypt({ name: 'AES-GCM', iv: bytes.slice(0, nonceLength) }, key, bytes.slice(nonceLength)))
  } catch {
    return undefined // there is none, or its user has signed out
  }
}

/** @returns {Promise<string | undefined>} this tab's token, or else the device's */
export async function take() {
  sessionStorage.removeItem(plainItem)
  const seal = await currentSeal()
  if (!seal.first) localStorage.removeItem(plainItem) // a power cut may have brought it back since the sign-out
  return await unseal(sessionStorage, seal) ?? await unseal(localStorage, seal) ?? localStorage.getItem(plainItem) ?? undefined
}

/** @param {string} token for this tab */
export async function keep(token) {
  const seal = await currentSeal(), iv = crypto.getRandomValues(new Uint8Array(nonceLength))
  const sealed = await crypto.subtle.encrypt({ name: 'AES-GCM', iv }, await keyOf(seal), new TextEncoder().encode(token))
  const devices = await unseal(localStorage, seal) ?? localStorage.getItem(plainItem)
  if (!open) return
  own = { after: seal.after, sealed: encode(Uint8Array.of(...iv, ...new Uint8Array(sealed))) }
  sessionStorage.setItem(item, own.sealed)
  if (remembered = devices === token) remember(true)
}

/** The tick belongs to one token, so that nobody inherits it from the person before. */
export const isRemembered = () => remembered

/** @param {boolean} wanted */
export function remember(wanted) {
  if (wanted || remembered) [item, plainItem].forEach(name => localStorage.removeItem(name))
  if (wanted && own) localStorage.setItem(item, own.sealed)
  remembered = wanted
}

/** Forgets this tab's token, which opens nothing. */
export function drop() {
  remember(false)
  sessionStorage.removeItem(item)
}

/** Makes every tab's stored token useless. */
export function empty() {
  noteSignOut()
  for (const name of [item, plainItem]) localStorage.removeItem(name)
}

/** Whether a tab has done that since this one signed in. */
export const emptied = () => own !== undefined && own.after !== lastSignOut()

/** Has this tab keep nothing from now on, and returns once no power cut can undo the sign-out. */
export async function shut() {
  open = false
  own = undefined
  sessionStorage.clear()
  await currentSeal()
}
