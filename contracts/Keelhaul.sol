// SPDX-License-Identifier: LGPL-3.0-only
pragma solidity ^0.8.27;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {MerkleProof} from "@openzeppelin/contracts/utils/cryptography/MerkleProof.sol";
import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";
import {Memory} from "@openzeppelin/contracts/utils/Memory.sol";
import {RLP} from "@openzeppelin/contracts/utils/RLP.sol";

/// @title Verifies a Keelhaul receipt, and the payments that its legs make
/// @notice A valid receipt proves that the operator owes a penalty unless the legs are included as promised. It does
/// not prove that the legs were included.
/// @dev Several signatures and proofs can be valid for one promise, so guard against replay by the promise's hash. A
/// transaction whose promise was broken can get another promise, so guard by its `txHash` if the transaction may count
/// only once.
library Keelhaul {
    /// States in which block, and at which position, one transaction will be included.
    struct Leg {
        uint64 chainId;
        uint64 blockNumber;
        uint32 position;
        bytes32 txHash;
    }

    /// Either every leg is at its position in a block that is final by settlement block `deadline`, or `beneficiary` is
    /// paid `penalty` wei.
    struct Promise {
        uint64 sequence;
        bytes32 requestId;
        address beneficiary;
        uint256 penalty;
        uint64 deadline;
        Leg[] legs;
    }

    /// A sequencer signs a batch, which is `count` consecutive promises under one Merkle root.
    struct Batch {
        uint64 epoch;
        uint64 firstSequence;
        uint32 count;
        bytes32 root;
    }

    /// Proves that a promise belongs to a signed batch.
    struct Receipt {
        Promise statement; // JSON calls this field `promise`, which is a reserved word in Solidity.
        Batch batch;
        bytes32[] proof;
        bytes signature;
    }

    /// A network's keys, after its first `changes` changes. Start them from `keelhaul_getKeyChanges` and
    /// `keelhaul_network`, without the signers that are retired.
    struct Keys {
        address operator;
        uint64 changes;
        mapping(address => bool) signers;
    }

    /// An item of `keelhaul_getKeyChanges`.
    struct KeyChange {
        string action;
        uint64 nonce;
        address account;
        uint256 amount;
        bytes32 digest;
        bytes signature;
    }

    /// The operator has not signed this as the change that follows those that the keys have.
    error NotTheNextKeyChange();
    /// The promise does not have 1 to 16 legs, or the proof has more than 32 hashes. Settlement would refuse a claim.
    error MalformedReceipt();
    error SequenceOutsideBatch();
    error InvalidProof();
    error UnknownSigner(address signer);
    /// The transaction's hash differs from the leg's `txHash`.
    error WrongTransaction();
    /// The transaction is none of the supported types: legacy with a chain ID (EIP-155), EIP-2930 and EIP-1559.
    error UnsupportedTransaction();
    error WrongChain();
    error WrongRecipient();
    /// The recipient is a contract. Its code may revert the payment, which keeps the promise all the same.
    error RecipientHasCode();
    error AmountTooLow(uint256 amount);

    bytes1 private constant ACCESS_LIST_TYPE = 0x01; // EIP-2930
    bytes1 private constant DYNAMIC_FEE_TYPE = 0x02; // EIP-1559
    // A legacy transaction has no type byte. It is an RLP list, so its first byte is at least this prefix.
    bytes1 private constant RLP_LIST_PREFIX = 0xc0;
    uint256 private constant ENCODED_ADDRESS_BYTES = 21;
    uint256 private constant EIP155_V_OFFSET = 35; // v = 2 * chainId + 35 + parity

    bytes32 private constant DOMAIN_TYPE =
        keccak256("EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)");
    bytes32 private constant BATCH_TYPE =
        keccak256("Batch(uint64 epoch,uint64 firstSequence,uint32 count,bytes32 root)");
    bytes32 private constant ORDER_TYPE = keccak256(
        "OperatorOrder(string action,uint64 nonce,uint64 keyChange,address account,uint256 amount,bytes32 digest)"
    );
    bytes32 private constant LEG_TYPE =
        keccak256("Leg(uint64 chainId,uint64 blockNumber,uint32 position,bytes32 txHash)");
    bytes32 private constant PROMISE_TYPE = keccak256(
        "Promise(uint64 sequence,bytes32 requestId,address beneficiary,uint256 penalty,uint64 deadline,Leg[] legs)"
        "Leg(uint64 chainId,uint64 blockNumber,uint32 position,bytes32 txHash)"
    );

    /// @notice Returns the EIP-712 domain separator for the `domain` that `keelhaul_network` returns. The chain ID is
    /// the settlement chain's, and not that of the chain on which this contract runs.
    function domainSeparator(uint256 chainId, bytes32 salt) internal pure returns (bytes32) {
        return keccak256(abi.encode(DOMAIN_TYPE, keccak256("Keelhaul"), keccak256("1"), chainId, salt));
    }

    /// @notice Applies the next change of a network's keys, which anyone may relay. None can be skipped or repeated.
    /// A retired signer counts no more at once, since a contract cannot tell when a receipt was signed.
    function follow(Keys storage keys, bytes32 domain, KeyChange calldata c) internal {
        bytes32 action = keccak256(bytes(c.action));
        bytes32 order = keccak256(abi.encode(ORDER_TYPE, action, c.nonce, ++keys.changes, c.account, c.amount, c.digest));
        address signer = ECDSA.recoverCalldata(MessageHashUtils.toTypedDataHash(domain, order), c.signature);
        if (signer != keys.operator) revert NotTheNextKeyChange();
        if (action == keccak256("add signer")) keys.signers[c.account] = true;
        else if (action == keccak256("retire signer")) keys.signers[c.account] = false;
        else if (action == keccak256("set operator")) keys.operator = c.account;
        else revert NotTheNextKeyChange();
    }

    /// @notice Reverts unless one of `signers` made the promise on the network with that domain separator.
    function verify(Receipt calldata receipt, bytes32 domain, mapping(address => bool) storage signers)
        internal
        view
        returns (bytes32 promiseHash)
    {
        Promise calldata p = receipt.statement;
        Batch calldata batch = receipt.batch;
        // 32 hashes cover the largest batch that a count can describe. The sequencers' own proofs have at most 8.
        if (p.legs.length == 0 || p.legs.length > 16 || receipt.proof.length > 32) revert MalformedReceipt();
        // A Merkle proof with sorted pairs does not prove a leaf's index, so the range is checked separately.
        if (p.sequence < batch.firstSequence || p.sequence - batch.firstSequence >= batch.count) {
            revert SequenceOutsideBatch();
        }

        promiseHash = hash(p);
        if (!MerkleProof.verifyCalldata(receipt.proof, batch.root, promiseHash)) revert InvalidProof();

        bytes32 digest = MessageHashUtils.toTypedDataHash(domain, keccak256(abi.encode(BATCH_TYPE, batch)));
        address signer = ECDSA.recoverCalldata(digest, receipt.signature);
        if (!signers[signer]) revert UnknownSigner(signer);
    }

    /// @notice Reverts unless `transaction` is the leg's transaction, and pays `recipient` at least `minAmount` wei on
    /// `chainId`. This function does not check the receipt, so take the leg from a receipt that `verify` has accepted.
    /// @param transaction The signed transaction, as `eth_sendRawTransaction` takes it.
    /// @param recipient An account without code, since a payment to a contract may revert. This function can check that
    /// only on its own chain. For another EVM chain the caller must, as examples/relayer.js does.
    /// @return amount The transaction's value. Tokens that its data may move do not count.
    function verifyPayment(
        Leg calldata leg,
        bytes calldata transaction,
        uint64 chainId,
        address recipient,
        uint256 minAmount
    ) internal view returns (uint256 amount) {
        if (keccak256(transaction) != leg.txHash) revert WrongTransaction();
        (uint256 signedChainId, Memory.Slice to, Memory.Slice value) = decodeTransaction(transaction);
        if (leg.chainId != chainId || signedChainId != chainId) revert WrongChain();

        // A contract creation has an empty recipient, which RLP.readAddress would read as the zero address.
        bool hasRecipient = Memory.length(to) == ENCODED_ADDRESS_BYTES;
        if (!hasRecipient || RLP.readAddress(to) != recipient) revert WrongRecipient();
        if (chainId == block.chainid && recipient.code.length != 0) revert RecipientHasCode();

        amount = RLP.readUint256(value);
        if (amount < minAmount) revert AmountTooLow(amount);
    }

    /// @dev Returns the chain that a transaction was signed for, and two of its fields, which are still encoded.
    function decodeTransaction(bytes calldata transaction)
        private
        pure
        returns (uint256 chainId, Memory.Slice to, Memory.Slice value)
    {
        if (transaction.length == 0) revert UnsupportedTransaction();
        Memory.Slice[] memory fields;
        if (transaction[0] == DYNAMIC_FEE_TYPE) {
            // chainId, nonce, maxPriorityFeePerGas, maxFeePerGas, gas, to, value, data, accessList, yParity, r, s
            fields = decodeFields(transaction[1:], 12);
            return (RLP.readUint256(fields[0]), fields[5], fields[6]);
        }
        if (transaction[0] == ACCESS_LIST_TYPE) {
            // chainId, nonce, gasPrice, gas, to, value, data, accessList, yParity, r, s
            fields = decodeFields(transaction[1:], 11);
            return (RLP.readUint256(fields[0]), fields[4], fields[5]);
        }
        if (transaction[0] < RLP_LIST_PREFIX) revert UnsupportedTransaction();
        // nonce, gasPrice, gas, to, value, data, v, r, s
        fields = decodeFields(transaction, 9);
        uint256 v = RLP.readUint256(fields[6]);
        if (v < EIP155_V_OFFSET) revert UnsupportedTransaction();
        return ((v - EIP155_V_OFFSET) / 2, fields[3], fields[4]);
    }

    function decodeFields(bytes calldata list, uint256 count) private pure returns (Memory.Slice[] memory fields) {
        fields = RLP.decodeList(list);
        if (fields.length != count) revert UnsupportedTransaction();
    }

    /// @notice Returns the promise's EIP-712 hash, which identifies the promise to settlement and to the oracles.
    function hash(Promise calldata p) internal pure returns (bytes32) {
        bytes32[] memory legs = new bytes32[](p.legs.length);
        for (uint256 i = 0; i < legs.length; i++) {
            legs[i] = keccak256(abi.encode(LEG_TYPE, p.legs[i]));
        }
        bytes32 legsHash = keccak256(abi.encodePacked(legs));
        return keccak256(
            abi.encode(PROMISE_TYPE, p.sequence, p.requestId, p.beneficiary, p.penalty, p.deadline, legsHash)
        );
    }
}
